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

## One slow disk that the quorum needs (fixed for up to 16 validators)

**Found by** an independent test of the storage, by a model. It overloaded four validators of one region, of which one was down and one wrote 1 MB/s. Rounds took up to 8.6 s throughout.

**Cause.** Only a proposer's own disk limited its block.

**Fix.** A validator that has measured a rate sends it to its peers. Each one ranks the validators that it reaches, where one without a report counts as fast, and follows the t-th.
Reachability comes from its own probes, which no gatherer can forge. In the simulator, the slowest round after the first 15 s is 173 ms.

**Rejected on paper.** Inferring the rate from the time to the prepare proof: faulty aggregators can prolong that. Limiting blocks while surveys list fewer than t voters: the slow validator
counts again as soon as the blocks are small.

**Cost.** While a disk is measurably slow, its validator sends up to 15 messages of 5 bytes in 4 slots. A faulty validator that the quorum needs can hold blocks at 134 KiB, and could also halt the chain.

**Tests.** `admission::overload_of_one_slow_disk_that_the_quorum_needs_keeps_rounds_within_1500_ms` and `slow_links::false_disk_rates_do_not_limit_the_load`.

**Open.** Larger sets neither probe nor connect to all peers, and reports from every validator of a shared disk would open n connections each. No fix was built for them.
`slow_links::overload_of_one_slow_disk_that_a_large_quorum_needs_keeps_rounds_within_1500_ms` is expected to fail.
