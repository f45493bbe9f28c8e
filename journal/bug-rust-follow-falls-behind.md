# A Rust stream fell behind without bound on a chain with short intervals

Found by an independent test of the clients, by a model. With 200 ms blocks and an endpoint that sent one each 320 ms, `tiercert watch` was
11.4 s behind after 30 s.

**Cause.** Each height had a new grace period, and a probe for the next height does not show how far ahead another endpoint is.

**Fix.** The rule of `bug-typescript-follow-stays-behind.md`, in `crates/client/src/http/lag.rs`. One grace period for all heights was
rejected, because it would leave an honest endpoint in a region that learns of every block a little later.

**Test.** `leaves_an_endpoint_that_falls_behind_within_the_grace_period_of_each_block` in `crates/client/tests/client/follow.rs`.

**Cost.** Up to three requests a second while a stream is over 1 s late.
