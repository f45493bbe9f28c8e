# Legal traffic of unusual shapes

**Question.** All measured loads had payloads near 250 bytes, spread evenly over time and validators. Which other legal traffic does the data path handle badly?

    tiercert-sim compare traffic

That has 24 validators on links of 1 Gbit/s unless stated, and one seed. At the ordinary load a transaction takes about 600 / 890 ms at p50 / p99, and a round 335 at p99.

| Case | Round p99 | Transaction p50 / p99 | Refused | Verdict |
|---|---|---|---|---|
| 60,000 a second of 8 bytes | 334 | 602 / 895 | None | As the ordinary load |
| 100 a second of 64 KiB | 338 | 602 / 901 | None | Likewise |
| 25,000 a second at one validator | 335 | 601 / 984 | None | Nearly so |
| 400 a second of 64 KiB, 1.6 times the largest blocks | 341 | 3,494 / 4,985 | 30% | The blocks are full, and nothing expires |
| 25,000 at once, every 5 s | 336 | **1,313 / 1,832** | None | They fit one block, so about 850 is possible |
| 31 MB at once, every 5 s | 343 | 1,754 / 2,831 | None | Four blocks need about 1,600 / 2,350 |
| A fifth of links of 100 Mbit/s, at one validator | 361 | **1,148 / 1,439** | None | Spread over all validators, it takes 653 / 1,007 |
| A fifth of links of 20 Mbit/s, in payloads of 64 KiB | 436 | **1,136 / 1,594** | None | A slot more than needed |
| The peak load, each transaction at all validators | 415 | **1,412 / 3,113** | **40%** | Fixed, below |

The three other bold rows are open, and not traced. By the code, a burst meets an idle lane's window of 128 KiB, which doubles in each round trip, and the other two make a lane limited.
A larger first window would fill slow links, so it was left.

## Clients that submit to every validator

A source looked for duplicates only while its lane was limited, because the search hashes each transaction once more. So it sent every copy from its region to all validators, until that limited the lane.
With 120 validators, those are 40 copies. In the new test with 13 validators, each sent a transaction 14 times.

A source of batches now also searches while it receives twice what all lanes make final. Copies keep that true however many are dropped, so the rule does not oscillate. A steady load without copies
stays at half of it or less, even at one validator. A load that has just risen pays for the search for up to a few seconds. Searching always would be simpler, but would add that work to every source at the peak.

| Each transaction at all validators | Transaction p50 / p99, before | After | Refused | CPU ms for a block |
|---|---|---|---|---|
| The peak load | 1,412 / 3,113 | **602 / 890** | 40%, none | 132, 137 |
| 1,000 a second, 120 validators | 1,057 / 2,030 | **548 / 837** | None | 123, 51 |
| A tenth of links of 100 Mbit/s | 1,272 / 1,739 | 1,238 / 1,725 | None | Not simulated. The round's p99 fell from 665 to 438 |

Each region's lane still carries its own copy. The change was not run on real machines.

## Real processes

`zaredo.toml` without faults, with 10 validators at share width 1 and the data in memory, for 15 s, before that change. One run each, on a machine that other work kept 85 to 100% busy.
No run had a timeout, a missed slot or a violation.

| Load | Full p99 | Transaction p50 / p99 | Refused | Largest RSS, MB |
|---|---|---|---|---|
| 60,000 a second of 16 bytes, in batches | 346 | 589 / 913 | None | 113 |
| 100 a second of 64 KiB | 341 | 506 / 862 | None | 66 |
| 400 a second of 64 KiB | 340 | 3,905 / refused | 31%, with 133 Mbit/s final | 197 |
| Those at one validator, beside the ordinary load | 340 | **2,432** at p99 for a small sender at that validator | 39% of the large ones, and no other | 207 |
| 10,000 a second at one validator | 418 | 661 / 1,097 | None | 126 |
| 25,000 a second for 1 s | 333 | 603 / 1,152 | None | 73 |

More validators were not tried here: see [the figures of 0.3.0](figures-of-0.3.0.md) for 4,000, and [where the time goes](where-the-time-goes.md) for hosts that run out of CPU time.
