# One faulty source halted finality with batches that voters refused

**Found by** an independent test, by a model.

**Symptom.** It gave each validator one batch of its own and 255 headers. No block was prepared again.

**Cause.** Each proposer named its batch, and each voter had reached the limit on that lane's batches. A refused header could not even get its lane excluded.

**Fix.** A voter admits what the current cut names, whatever else it holds or has dropped: [lane-memory.md](lane-memory.md#the-reserve).

**Test.** `sources_that_fill_the_memory_of_half_of_the_voters_cost_few_slots` in `crates/sim/tests/simulator/lanes.rs` misses 4 of 30 slots, and 24 without the fix. The script has 80 blocks in 80 slots.

**Cost.** None without a faulty source.
