# A wait outlasted its timeout while the protocol thread was blocked

**Found by** an independent test of the earlier known bugs, by a model. Waits of 200 ms took 2 s, and others stayed open for 10 s after the validator had stopped being ready.

**Cause.** The submission awaited the protocol thread for at least 2 s, and watched nothing else. The reads of the audit path and the certificates had no timeout at all.

**Fix.** The timeout covers each of those steps, with at least 250 ms. A submission that has no reply after that long also watches the readiness. Watching from the start
would add a listener to every submission.

**Test.** `a_wait_for_a_stalled_protocol_thread_ends_with_its_timeout_or_with_the_readiness` in `crates/api/tests/server/limits.rs`.
