# 0.5.0 against 0.4.0 on real machines

**Questions.** One machine of 32 cores cannot run 1,000 validators at 25,000 transactions a second, or 1,500 at 10,000, and its one disk distorts the ordinary load.

1. How does each case of the peak load compare with dab586e, when the versions alternate on the same machines?
2. Where does a round's time go at full size? See [where-the-time-goes](where-the-time-goes.md).
3. What are the published figures of 0.5.0?
4. Does the final code double at share width 6 within 480 s, and do its figures differ from the published ones?

The smallest cluster that answers them is the published one: 24 machines of 8 cores, with MTU 1,500, cubic and 0.1% loss.

## Alternating runs: dab586e and 08898ffe

Each case ran three times with each version, in turns, on the same machines, at share width 6, after 5 s of warm-up. The runs are short, so each p99 is the slowest round.
Each version ran its own harness. Times are in ms, in the order of the runs. An asterisk marks a saturated host.

| Case | Version | Full p50 | Slowest round | Refused, % | Timed out, % | CPU ms a block | Worst steal time, % |
|---|---|---|---|---|---|---|---|
| `zaredo.toml`, 40 s | dab586e | 388, 395, 382 | 455, 469, 597 | 0 | 0 | 9.5, 9.8, 9.6 | 44, 37, 43 |
| | 08898ffe | 384, 384, 382 | 424, 437, 421 | 0 | 0 | 10.2, 10.0, 10.2 | 34, 22, 33 |
| The same at 25,000 a second, 25 s | dab586e | 981, 711, 697 | 1,509, 939, 1,205 | 48, 0.65, 19 | 0.02, 0, 0 | 29, 29, 29 | 58*, 26, 43 |
| | 08898ffe | 577, 576, 630 | 833, 1,302, 958 | 0.01, 15, 0.12 | 0, 13 transactions, 0 | 36, 37, 37 | 55*, 47*, 49* |
| Five regions at 25,000 a second, the largest freezes at 10 of 40 s | dab586e | 1,269, 1,282, 1,442 | 2,305, 3,091, 2,810 | 9.8, 13, 6.5 | 79, 79, 76 | 37, 41, 40 | 36*, 40*, 46* |
| | 08898ffe | **2,014, 2,736, 3,150** | **5,491, 5,803, 9,374** | 0.6, 0.6, 1.4 | 45, 52, 72 | **65, 76, 86** | 48*, 24*, 38* |
| Five regions, 1,500 validators, 10,000 a second, 20 s | dab586e | 926, 551, 657 | 1,544, 1,301, 1,317 | 0.06, 0, 7.5 | 0 | 20, 18, 20 | 58*, 47, 58* |
| | 08898ffe | 630, 590, 570 | 1,494, 1,908, 1,172 | 0.01, 0, 0.01 | 0 | **26, 26, 25** | 49*, 59*, 42* |
| Five regions, 1,000 validators, 1,000 a second, 25 s | dab586e | 386, 381, 405 | 522, 683, 489 | 0 | 0 | 10.2, 10.5, 10.4 | 45, 42, 63 |
| | 08898ffe | **431, 452, 446** | 514, 973, 603 | 0 | 0 | 11.6, 11.6, 12.0 | 46, 64, 53 |

In `zaredo.toml` the slowest saved certificate took 660, 652 and 766 ms with dab586e, and 544, 560 and 515 with 08898ffe. The transaction p99 was 989, 1,008 and 979, against 952, 961 and 1,038.
Four runs of 08898ffe had [the recorder](where-the-time-goes.md) beside them, and one more trace field: the second of the first case, which lasted 60 s, the first of the second case, and the third of the third and the last.

**The lanes shorten the rounds at the peak and refuse less, and they cost a quarter more CPU time.** Where the hosts have none to spare, as after the loss of a region, that makes the rounds longer than before.

## Later builds, one run each

| Build | Case | Full p50 / slowest | Refused | Timed out | Worst steal time, % |
|---|---|---|---|---|---|
| [Less CPU time at the peak, and a bound on the backlog](overloaded-hosts.md) | 25,000 a second | 498 / 712 | 0 | 0 | 40* |
| | The loss of a region | 2,524 / 8,418 | 19% | 62% | 52* |
| | The same, after the change of machines below | 647 / 1,443 | 0 | 0 | 31 |
| Early sums | `zaredo.toml` | 410 / 730 | 0 | 0 | 50 |
| Early sums, after the change of machines | Five regions, 1,000 a second | 369 / 448 | 0 | 0 | 49 |
| dab586e, directly afterwards | | 381 / 494 | 0 | 0 | 40 |

## Steal time decides

The same executable lost 62% of the transactions, and six minutes later none. In between, the seven machines with the most steal time, 46 to 87% of their busy time, were replaced, and each machine's page cache was filled.

The second step tested a guess: that steal time is the hypervisor's work of providing pages that the guest had returned. **It was wrong, or a small part.** Two minutes later, at the ordinary load,
three machines lost more time than they used, and one of them was new. Steal time moves between machines within minutes. So no choice of machines removes it, and the published runs took it as it came.

## One machine, with the final code

`zaredo.toml` unchanged, on one idle virtual machine of 32 cores with one virtual disk, in turns. No transaction timed out, and no promise was violated.

| Version | Full p50 | Full p99 | Saved p99 | Missed slots | Refused | CPU ms a block |
|---|---|---|---|---|---|---|
| dab586e | 471, 455, 451 | 1,258, 3,462, 3,250 | 1,895, 4,009, 3,816 | 1, 5, 5 | 0, 2,969, 3,791 | 11.2, 10.7, 10.5 |
| a5f94567 | 469, 457, 476 | 1,844, 733, 1,480 | 2,163, 963, 2,176 | 1, 0, 1 | 143, 0, 107 | 11.4, 11.0, 11.5 |

The median is 8 ms higher on average, where d2f32c0 had 30 ms in two of three pairs. The slow rounds of both versions remain, and the runs of five minutes on 24 machines, each with its own disk, have none.

## The final code on the machines

These are all runs of e9fe1862, in order, after the published ones. [The figures of 0.5.0](figures-of-0.5.0.md) have their latencies. None violated a promise.

| Scenario | Result | CPU ms a block | Run queue, ms a block | Worst steal time, % |
|---|---|---|---|---|
| `doubling`, share width 6 | The 167 dealings took 359 s, and the change 395 s. 84a6089 had 150 after 585 s | 22 | 80 | 27 |
| `ordinary/national-peak` | 9.1% refused | 35 | 171 | 43* |
| `five-regions/region-loss` | 44% completed. Rounds took up to 1.5 s before the loss | 61 | 380 | 51* |
| The same | 99.97% completed. The rounds were normal again after 4 s, and took up to 826 ms from 10 s after the loss | 33 | 148 | 23 |
| `five-regions/ordinary-load` | Full p50 346, p99 467 | 10.0 | 25 | 18 |

**The loss of a region has two outcomes.** Of the eight runs with lanes here, the two without a saturated host completed their transactions, and the six with one collapsed.
A collapse about doubles the CPU time of a block, so it sustains itself. [No attempt](overloaded-hosts.md) has turned it into refusals. That is what stands between the peak load and its limit.
