# After `expired`, the same transfer with a new expiry got 400

**Found by** an independent test, by a model. It happened in 16 of 16 rounds, with "the nonce is 0, expected 1".

**Cause.** The API compares an expiry with the next slot, and the mempool compared it with the committed one. So the nonce stayed used for one more block.

**Fix.** The mempool compares with the next slot too, and a rejection [waits for that Commit](bug-next-nonce-rejected-after-failover.md).

**Cost.** None.

**Test.** `transaction_that_expires_before_the_next_slot_frees_its_nonce` in `crates/application/tests/application/submissions.rs`.
