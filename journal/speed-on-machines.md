# A wallet's wait on real machines

**Questions.** One machine of 32 cores cannot run 1,000 validators above about 1,000 transactions a second.

1. Where does a transaction's time go at 3,000 and at 25,000 a second, and which state are the lanes in?
2. What do the changes to the lanes, the merge and the CPU time gain there, in turns with 68e0e4c2?
3. Do starved hosts catch up at the peak, and does the chain carry it through the loss of a region?

The smallest cluster that answers them is the published one: 24 machines of 8 cores, with MTU 1,500, cubic and 0.1% loss. No machine is replaced.

**Method.** `zaredo.toml` with 1,000 validators at share width 6, for 25 s after 5 s of warm-up, so a round's p99 is the slowest round. Each version ran its own harness. Times are in ms.
Three sets of machines were used, and figures compare only within a set. The limits are those of [where the time goes](where-the-time-goes.md).

Every summary now splits a transaction's latency into four steps, from the history alone. A trace inside the validators was not built: the lanes' metrics explain the one step that is not the round.

## Before: 67a82870, on the first set

One run each. The hypervisor took 16% at the peak, and 39 to 55% of the worst host.

| A second | Transaction p50 / p99 | Limit | Typical: next slot, later slots, round, proof | Slowest 1% of the proven ones | Limited batches |
|---|---|---|---|---|---|
| 1,000 | 658 / 970 | 548 / 886 | 306, 0, 347, 6 | 139, 428, 405, 54 | Only offers |
| 3,000, on cold machines | 1,107 / 3,532 | 548 / 886 | 218, **462**, 410, 15 | 271, 3,003, 420, 92 | 0 to 12% |
| 10,000 | 1,248 / 2,279 | 550 / 890 | 309, **481**, 428, 30 | 238, 1,212, 578, 591 | 17 to 65% |
| 25,000 | 2,485 / 11% refused | 555 / 893 | 199, **1,400**, 665, 55 | 244, 6,753, 673, 1,475 | 79 to 92% |

**The unexplained time was missed slots,** and neither the round nor the proof. At the peak, a protocol thread computed for 43 ms of a round of 645, and waited 216 for a core.

## After: 0efcf3d1, in turns with 68e0e4c2, on the third set

Three runs each, in their order, in `batch` mode. The hypervisor took 5 to 9%, and 49 to 58% of the worst host. `individual` mode was not run.

| A second | Version | Round p50 | Slowest round | Transaction p50 | p99 | Goal | CPU for a block, without combining |
|---|---|---|---|---|---|---|---|
| 3,000 | 68e0e4c2 | 419, 415, 426 | 785, 633, 1,124 | 791, 1,005, 929 | 1,410, 1,439, 1,426 | | 16.2, 16.1, 15.9 |
| | 0efcf3d1 | 385, 399, 398 | 1,097, 675, 959 | 633, 641, 640 | **937, 1,024, 1,030** | 925 | 16.7, 16.7, 16.8 |
| 10,000 | 68e0e4c2 | 382, 384, 412 | 505, 531, 792 | 928, 925, 1,063 | 1,502, 1,470, 1,927 | | 23.0, 22.7, 23.5 |
| | 0efcf3d1 | 427, 402, 427 | 669, 648, 723 | 773, 677, 709 | **1,562, 1,096, 1,329** | 975 | 24.8, 22.7, 23.7 |
| 25,000 | 68e0e4c2 | 492, 507, 494 | 894, 688, 689 | 1,195, 1,266, 1,100 | 2,458, 2,376, 1,676 | | 38.8, 37.9, 36.7 |
| | 0efcf3d1 | 459, 563, 485 | 688, 1,223, 961 | **1,268, 1,438, 1,202** | **2,162, 5,059, 1,977** | 1,150 | **39.3, 40.9, 39.2** |
| 1,000, one pair | 68e0e4c2 | 459 | 604 | 667 | 1,077 | | 13.0 |
| | 0efcf3d1 | 499 | 670 | 700 | 1,152 | | 14.0 |

**Every goal is missed, and the peak has not gained:** its median is 6 to 14% higher in each pair, and the second run refused 0.95%, where no other run refused any. The pair at 1,000 had 11 and 16% steal time.
A transaction misses 0.12 slots at 3,000 a second, 0.14 to 0.31 at 10,000, and 1.0 to 1.5 at the peak. The typical one there takes 244 + **494** + 428 + 37, and the slowest 1% 238 + 1,275 + 466 + 293 (third run).

The second set had an intermediate build, with 22 to 58% steal time on the worst host. At the peak, four runs of it had a median of 1,342 to 2,257 and refused 0.1 to 5%. Three of 68e0e4c2 had 1,574 to 2,182, and refused 0 to 17%.

### The round at the peak, in the third run

| Stage | Floor | Half | 90% | Last |
|---|---|---|---|---|
| Body complete and valid | 100 | 97 | 136 | 255 |
| Prepare vote sent | 100 | 116 | 161 | 313 |
| Prepare quorum | 200 | 232 | 271 | 347 |
| Preliminary | 300 | 367 | 406 | **14,713** |
| Full | 300 | 412 | 455 | **14,713** |
| Saved | | 540 | 610 | 13,400 |

Up to the 90%, a protocol thread computed for 26 ms, waited 93 for a core, and was blocked for 305. Hosts spent 32% in user mode, 21% in the kernel, 9% stolen, 2% on the disk and 36% idle.
The last were on one host, which lost 51% of its time and was 9% idle.

| The critical path, means | The three delays | Proposal and body | Prepare sync | Aggregations | Merge | The rest | Sum |
|---|---|---|---|---|---|---|---|
| e3db3197, on earlier machines | 276 | 57 | 44 | 52 | 88 | 18 | 534 |
| 0efcf3d1 | 281 | 39 | 16 | 44 | 57 | 17 | 454 |

Those rows are from different machines, and the alternating medians above show no shorter round.

### One idle machine of 32 cores, in turns

| `zaredo.toml`, share width 5 | Version | Round p50 | Round p99 | Transaction p99 | Missed slots | Refused |
|---|---|---|---|---|---|---|
| 300 validators, 3,000 a second, 20 s | 68e0e4c2 | 368, 370, 372 | 384, 413, 402 | 1,362, 1,380, 1,351 | 0 | 0 |
| | 0efcf3d1 | 378, 385, 384 | 397, 393, 396 | 931, 933, 933 | 0 | 0 |
| 1,000 validators, 1,000 a second, 120 s | 68e0e4c2 | 529, 485, 498 | 1,894, 1,533, 1,313 | 2,127, 1,907, 1,643 | 5, 1, 0 | 239, 0, 0 |
| | 0efcf3d1 | 480, 545, 523 | 1,477, 2,095, 1,945 | 1,924, 2,474, 2,193 | **3, 18, 13** | **69, 387, 7** |

The last row may be a regression. Its two worse runs had syncs of 36 ms, against 17 to 20 in the other four. Whether the disk or the code caused those is not traced.
An independent test, by a model, measured 25% more bytes between peers at 4,000 a second, and 45% more between regions, with a few validators and one run each.

## What stands in the way

| Obstacle | Measurement | What would remove it |
|---|---|---|
| Busy hosts limit a lane, and a limited lane stops all [tails](lane-tails.md) | At the peak, 7 to 44% of each lane's batches were limited, and the typical transaction missed one slot | A window that tells a busy host from a queue, or tails for the lanes that are not limited |
| CPU time | 39 ms against a goal of 18. Batches alone cost 3 to 10 ms more at 3,000 a second than offers at 1,000 | Fewer messages for each batch: see [the profile](cpu-at-the-peak-on-shared-hosts.md) |
| The merge's four hops each wait for a core | 57 ms of the round | [Merging on the protocol thread](merge-stragglers.md) |

## The limits, with 0efcf3d1 on the third set

| Scenario, one run each | Result |
|---|---|
| A partition of a third for 40 s, at 10,000 a second | Finality resumed after 1.7 s, and its 333 validators caught up in 1.2 s. Nothing timed out |
| 500 validators, and 75,000 a second for 20 s | Rounds stayed within 1,186 ms, and the chain recovered. **But 63,365 transactions timed out,** 7,850 got 503, refusals took 9.6 s at p99, and a light client lost 10% |
| f of 2,000 validators pause at once | **Finality halted for the remaining 28 s.** So it did with 68e0e4c2 just afterwards. The quorum then needs every host, and the worst lost 69 to 72% of its time |

## `individual` mode: 590e232f, in turns with 68e0e4c2, on a fourth set

Three runs each, in their order. The worst host lost 31 to 52% of its time, and these machines were slower than the third set.

| A second | Version | Round p50 | Transaction p50 | p99 | Goal | Refused | Timed out | CPU for a block, without combining |
|---|---|---|---|---|---|---|---|---|
| 3,000 | 68e0e4c2 | 515, 498, 572 | 1,153, 1,205, 1,172 | 1,653, 1,615, 1,710 | | 0 | 0 | 20.3, 19.9, 20.8 |
| | 590e232f | 542, 540, 606 | 864, 847, 924 | **1,789, 1,272, 1,633** | 925 | 0 | 0 | 21.1, 21.0, 20.3 |
| 10,000 | 68e0e4c2 | 689, 608, 629 | 1,531, 1,341, 1,247 | 3,126, 2,042, 1,794 | | 9, 0, 0 | 0 | 29.9, 27.0, 27.3 |
| | 590e232f | 910, 616, 609 | 2,073, 1,338, 1,135 | **timeout, 2,055, 1,703** | 975 | 10,183, 0, 0 | **368, 27, 0** | 32.2, 28.6, 27.2 |
| 25,000 | 68e0e4c2 | 1,041, 951, 792 | 2,511, 2,570, 1,694 | 5,017, timeout, 3,680 | | 2,758, 48,397, 168 | 0, 4, 0 | 42.8, 42.5, 39.7 |
| | 590e232f | 1,126, 917, 710 | 2,819, 2,055, 1,606 | **timeout, 8,510, 2,851** | 1,150 | 35,284, 2,303, 38 | **1,316, 1,085, 0** | 45.6, 42.8, 40.9 |

**Every goal is missed.** Only the median at 3,000 a second gains clearly, and its rounds are 5 to 8% longer. The obstacles above remain.

**More transactions time out, which is a regression.** In `batch` mode at 25,000 a second, b014c16d ran in turns with 05ca6137, on hosts that could not carry that load:

| Build | Completed | Timed out |
|---|---|---|
| 05ca6137 | 85, 62, 73% | 0.02, 0.3, 0.05% |
| b014c16d | 52, 61, 58% | 3.2, 1.6, 2.5% |

## A fifth set: do those timeouts end with [their fix](bug-early-wait-end-multiplies-submissions.md)?

One machine cannot saturate hosts separately from their senders. These machines carried 25,000 a second with every build, so the original case did not repeat, and the load was raised to 60,000.
Three runs of each build, in turns, in `batch` mode. The worst host lost 7 to 49% of its time. The fix also changes the harness, which now resends after a 504, so its timeouts are not counted alike.

| A second | Build | Completed | Timed out | Transaction p99, ms | The busiest harness, cores |
|---|---|---|---|---|---|
| 25,000 | 05ca6137 | All | 0 | 1,760; 1,938; 1,238 | 0.3 |
| | 590e232f | All | 0 | 1,642; 1,591; 1,228 | 0.3 |
| | 71d7a69c, with the fix | All | 0 | 1,567; 1,902; 1,564 | 0.3 |
| 60,000 | 05ca6137 | 64, 77, 78% | 3.4, 6.9, 3.3% | | 2.0, 2.3, 2.3 |
| | 590e232f | 70, 75, 68% | 2.4, 0.5, 0.7% | | 1.7, 1.6, 1.1 |
| | 71d7a69c | 64, 77, 85% | **4.1,** 0.03, 0.3% | | 1.3, 0.7, 0.6 |

So the senders work less, and no build is clearly behind 05ca6137. An overload still times out in part.

With 71d7a69c, `ordinary/own-validator-frozen` met its limits in one run, under BBR. `restart-while-f-silent` recovered in 2.0 and 1.5 s, against its limit of 3, and 138 and 4 of its 24,868 transactions timed out.
590e232f had taken 5.8 s in one run on other machines.

## On one quiet machine: 590e232f, in turns with 68e0e4c2

| Scenario | Figure | 68e0e4c2 | 590e232f |
|---|---|---|---|
| 300 validators, 3,000 a second | Transaction p99, ms | 1,385; 1,333; 1,399 | 927; 934; 933 |
| | Round p50, ms | About 372 | About 383 |
| `zaredo.toml` | Transaction p99, ms | 2,169; 1,773; 1,692 | 1,554; 1,631; 1,971 |
| | Missed slots | 4, 2, 1 | 1, 1, 1 |

## The release

**Question.** The [published peak](../docs/performance.md#a-transactions-latency-under-load) of 8907b37d is worse than the runs above, and its shares cost four times the CPU time of 0.5.0's published runs. Is that the code or the machines?
The same 24 machines then ran `national-peak.toml` for 30 s, in turns, each version with its own harness. They have no AVX-512.

| Version | Round p50 | Slowest round | Transaction p50 | Failed | CPU ms for a validator and block | For a block's shares | Worst steal time |
|---|---|---|---|---|---|---|---|
| 68e0e4c2 | 764, 716, 816 | 1,657, 2,054, 1,372 | 2,198, 1,580, 1,922 | 4.8, 0.4, 2.2% | 43, 45, 42 | 1,561, 1,541, 1,452 | 23, 18, 39% |
| 8907b37d | 673, 718, 605 | 1,238, 1,541, 1,763 | 1,492, 1,922, 1,517 | 0.9, 6.4, 1.4% | 42, 42, 45 | 1,419, 1,352, 1,403 | 19, 45, 35% |

It is the machines. These runs show neither a regression nor a clear gain, and every goal is missed. The published run, which came first, was worse than all six.

| A second, in the published runs | Typical: next slot, later slots, round, proof | Slowest 1% of the proven ones |
|---|---|---|
| 1,000 | 309, 0, 361, 5 | 198, 503, 392, 35 |
| 3,000 | 309, 0, 344, 5 | 133, 448, 398, 24 |
| 10,000 | 358, 12, 455, 12 | 162, 979, 512, 32 |
| 25,000 | 249, **1,016, 1,010,** 68 | 253, 3,020, 1,467, 1,714 |

What stands in the way is unchanged: the CPU time at the peak was not halved, and on busy hosts late acknowledgements limit the lanes, so transactions miss slots.
