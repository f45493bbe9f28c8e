# A node proved a transfer final, and rejected the next nonce

**Found by** an independent test, by a model. That hit half of the transfers after a full proof, and all after a preliminary one.

**Cause.** That of [the rejection after a failover](bug-next-nonce-rejected-after-failover.md).

**Fix.** The same.

**Cost.** The same.

**Test.** `rejection_waits_for_the_blocks_that_could_be_final_and_keeps_the_order` in `crates/application/tests/application/submissions.rs`.
