# The next nonce got 400 after a change of the endpoint

**Found by** an independent test, by a model. In 39 of 40 rounds, a node accepted nonce 0 as final and rejected nonce 1.

**Cause.** A block is published before the application commits it, and a final transaction skips CheckTx. So the check state lacked nonce 0.

**Fix.** A rejection counts only after the Commit of the slot in which the request arrived. Until then the client's queue pauses, and is checked again after each Commit. See [one owner](submission-owner.md).

**Cost.** A rejection takes a mean of about 100 ms instead of 2, and at most 450 ms on a local chain. The same client's later transactions wait as long.

**Test.** `rejection_waits_for_the_blocks_that_could_be_final_and_keeps_the_order` in `crates/application/tests/application/submissions.rs`.
