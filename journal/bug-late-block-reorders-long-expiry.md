# A late block of a long slot skipped a transaction with a distant expiry

**Found by** reading the code, and by an independent test of a model.

**Symptom.** With slots of 20 s, a block that was sealed 6 s late took a client's second transaction without the first, whose lifetime was 119.9 s.

**Cause.** A block may not hold an expiry that is over 125 s after its slot. The proposer skipped such a transaction, and continued.

**Fix.** It ends its feed. A source ends the stream at such a transaction, and no validator settles it.

**Test.** `transaction_that_a_late_block_may_not_hold_is_not_overtaken` in `crates/sim/tests/simulator/order.rs`.

**Cost.** The later transactions of that lane wait for one more block.
