# An overload of slow disks prolonged all rounds

**Found by** a review of the project's documented limits, by a model.

**Symptom.** With disks that write 1 MB/s and a load of 2 MB/s, rounds take seconds, and validators refuse requests as not ready.

**Cause.** A voter syncs each block before it votes. The stripes show a fast link, so the block limit took that time for a delay.

**Fix.** Each validator compares the 4 largest of its last 32 syncs with the 4 smallest. If the size explains the difference, a block is limited to what its own disk
syncs in 190 ms, and at least 134 KiB.

| 7 validators | Before | After |
|---|---|---|
| Simulated, 4 seeds: slowest round after 15 s; missed slots | 4.6 s; 55% | 0.5 s; none |
| Real processes with delayed `fdatasync`, one run each: slowest round; missed slots | 2.3 s; 28 of 80 | 0.6 s; none |
| The same runs: refusals as not ready; throughput | 1,194; 3.5 Mbit/s | None; 2.9 Mbit/s |

The real run before the fix used a release build, and the one after it a debug build.

**Cost.** A sixth of the throughput on such disks. The first blocks precede any measurement, and cause rounds of up to 2.6 s.

**Test.** `slow_links::overload_of_slow_disks_keeps_rounds_within_1500_ms`.

**Open.** An independent test of the storage, by a model, overloaded four validators of one region, of which one was down and one wrote 1 MB/s. Rounds took up to 8.6 s throughout,
because only a proposer's own disk limits its block. No fix was built. The reports of regions do not cover one validator among several, so each validator would have to report its disk,
and proposers would follow the rate that all but f reach, with those that are down among the f.
`overload_of_one_slow_disk_that_the_quorum_needs_keeps_rounds_within_1500_ms` in `crates/sim/tests/simulator/admission.rs` is expected to fail.
