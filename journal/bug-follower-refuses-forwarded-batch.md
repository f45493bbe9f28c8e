# A follower refused a batch that its upstream had accepted

**Found by** an independent test, by a model. The upstream was killed before it answered. The follower answered 503, and 881 transactions of the batch became final.

**Cause.** A lost connection and a timeout counted as refusals, and the next upstream's refusal replaced them.

**Fix.** Only a failed connect or an upstream's refusal shows that it lacks a transaction. Any other is unknown, gets 504 and stays in the [pool](follower-pool.md).

**Cost.** A client gets 504 in place of some 503s, and must then resend the same transaction or wait for its expiry.

**Test.** `follower_reports_an_unknown_outcome_for_what_a_lost_upstream_may_hold_and_resends_it` in `crates/cli/tests/process/forwarding.rs`.
