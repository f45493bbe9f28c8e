# A flood of tiny transactions during a halt exceeds the simulator's bound on the heap

**Found by** the simulator: seed 160004725. Three of 12 validators flood the others with payloads of 4 bytes, with blocks of 64 KiB every 60 s, while commit votes are lost for 200 s. **Open.**

**It is no leak.** With the check off, two validators peak at 3.15 MB against a bound of 2.88 MB. One of them was followed: it is within the bound again after 2 s, and holds 0.2 MB once the faults have ended. The seed then passes every other check.

**Cause, from reading.** The check allows 32 blocks for everything in flight. The [limits on batches](lane-memory.md) alone allow 18 blocks at twice their size for tiny payloads, and offers and the pool come on top.
The heap was not attributed to those collections. At the default block size, the factor is 1.5.

**Not fixed.** The bound was not raised, since that would weaken the check for every seed.

**Test.** `flood_of_tiny_transactions_during_a_halt_stays_within_the_heap_bound` runs the seed, and is expected to fail.
