# A proposer dropped the batch that its own cut named

**Found by** an independent test of [the reserve](lane-memory.md#the-reserve), by a model. 0.5.0 has it too.

**Symptom.** One faulty source of seven validators left 1 block in 40 s.

**Cause.** Only an *awaited* cut reserved its batches, and a proposer awaits none. The source gave it a batch, and then settled that together with more than a validator keeps.
The voters asked in vain. Without its header they could not exclude the lane either.

**Fix.** The cut of the current view reserves its batches at its proposer, and at the voters that have built the block.

**Test.** `sources_that_settle_a_proposed_batch_cost_few_slots` in `crates/sim/tests/simulator/lanes.rs` misses no slot of 30, and 28 without the fix.

**Cost.** None was measured. Reserved batches count toward the same limit.
