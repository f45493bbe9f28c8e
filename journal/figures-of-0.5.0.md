# Figures of 0.5.0

This was the manual's page on performance in 0.5.0, with the figures of several of its commits, measured as under [method](#method). The manual has [those of one later commit](../docs/performance.md).
The runs and their report are in `docs/results` of commit 68e0e4c2. Their harness preceded the corrections of the next version: above all, the doubling had [a load that it did not report](bug-probes-add-unreported-load.md).

A round lasts from its slot until the slowest region's client has verified the certificate, and every slot counts: see [benchmarking](../docs/benchmarking.md).
Times are in ms, and the mode is `batch` unless stated. **Bold figures miss their goal.** The machines were virtual and shared. *Steal time* is the part of a host's CPU time
that the hypervisor took, and a *saturated* host was above 85% CPU. The report marks a run with over 10% steal time on any host with ‡, and that is all 34 of them.

## An ordinary day

`scenarios/zaredo.toml` has three regions, 1,000 transactions a second, 2% of the validators offline and 2% bad shares. The network floor is 300 ms, or 160 ms with 10 validators.

| Validators | Rounds | Preliminary p99 | Full p50 | Full p99 | Saved p99 | Transaction p99 | `individual`: full p50 | Full p99 | Worst steal time |
|---|---|---|---|---|---|---|---|---|---|
| 10 | 300 | 461 | 198 | 464 | 691 | 896 | 195 | 592 | 42% |
| 50 | 300 | 510 | 340 | 535 | 676 | 932 | 347 | 491 | 42% |
| 100 | 300 | 575 | 346 | 558 | 788 | 944 | 357 | 633 | 42% |
| 500 | 1,800 | 461 | 361 | 487 | 683 | 967 | 393 | 495 | 33% |
| 1,000 | 1,800 | 455 | 378 | 475 | 678 | 1,007 | 419 | 522 | 41% |
| 1,500 | 300 | 495 | 414 | 593 | 747 | 1,057 | 477 | 632 | 30% |

These runs had no timeout, no missed slot, and no failed transaction of 4,789,264. Those with up to 100 validators ran nine at a time on the same
machines, which is the likely cause of their higher p99. A transaction's time includes the wait for a slot, and is that of the slowest repeat. With 1,000 validators:

- The runs of five minutes had a full p99 of 424, 465 and 520, and of 521, 484 and 554 in `individual` mode, where every share pays its whole check.
  That meets the target of 1,000 ms. It misses the goals of `ordinary.toml` and `ordinary/individual.toml`, **345 and 390.**
- The saved p99 is **203 ms** above the full one, against a goal of 100. The transaction p99 of the slowest repeat is **1,007,** against a limit of 1,000.
- A validator uses **9.9 ms** of CPU time for each block, combining aside, and the busiest up to 55 ms. The goal is 9.1, and `ordinary.toml` allows 4.5 and 25.
- With a block every 250 ms, the full p50 was 409 and its p99 691. The transaction p50 was 591, against 633 to 666, and **its p99 1,224.**
  That one run of 60 s had 3 missed slots, and a saturated host with 62% steal time.

## Doubling

`scenarios/doubling.toml` takes 500 validators to 1,000 under that load, at share width 1, and lets 4% of the new set miss the ceremony. In one run, with up to 32% steal time, the new epoch began
89 s after the approvals, within the goal of 120 s. No round timed out, no slot was missed, no transaction failed, and no validator used over 95 MB.

| Phase | Rounds | Full p50 | Full p99 | Slowest round |
|---|---|---|---|---|
| 500 validators | 61 | 366 | 535 | 535 |
| The change | 176 | 434 | 751 | 758 |
| 1,000 validators | 123 | 387 | 512 | 533 |

The whole run's p99 is **609 ms**, against a goal of 500. At share width 6, one run of the later commit e9fe1862 took 395 s, within the goal of 480 s, with up to 27% steal time. It too had no timeout,
missed slot or failed transaction. A validator used up to 112 MB of memory and 518 MB of disk. Its p99 was **802 ms,** and its slowest round 1,252 ms.
At the earlier commit 84a6089, `tiercert bench dkg scenarios/dkg.toml` took 90 s for 1,000 validators, of which 20 were absent.

## The national peak and five regions

Each row is one run of 30 to 45 s, with 1,000 validators unless stated. **Each had a saturated host, and missed its goals.**

| Scenario | A second | Full p50 | Slowest round | Goal | Refused | Timed out | Worst steal time |
|---|---|---|---|---|---|---|---|
| `ordinary/national-peak` | 25,000 | 637 | **2,021** | 500 | **5.5%** | None | 63% |
| `five-regions`, 1,500 validators | 10,000 | 464 | **1,149** | 500 | **0.04%** | None | 37% |
| `five-regions/region-loss`: the largest region freezes | 25,000 | 1,986 | **7,607** | 1,500 | **4.4%** | **34%** | 56% |

In the last, rounds already took 1,010 ms at the median before the loss. These results follow the steal time, because 42 or more validators share each host's 8 cores.
The later commit e9fe1862 had these runs on the same machines. The journal has [those of earlier builds](comparison-on-machines.md),
and [where the time goes](where-the-time-goes.md).

| Scenario | Full p50 | Slowest round | Refused | Timed out | Worst steal time |
|---|---|---|---|---|---|
| `ordinary/national-peak` | 611 | **1,264** | **9.1%** | **0.007%** | 43%, saturated |
| `five-regions/region-loss` | 2,397 | **5 of 90 timed out** | **4.8%** | **51%** | 51%, saturated |
| The same, directly afterwards | 628 | **1,923** | 0.03% | None | 23% |
| `five-regions/ordinary-load`, for 60 s | 346 | **477,** against 430 | None | None | 18% |

## The three failures

Each ran with 500 validators, beside its [cure](../docs/report.md#the-three-failures).

| Failure | With it | With the cure |
|---|---|---|
| One combiner's backlog | 240 of 240 rounds time out, and blocks wait 110 s and more | The slowest of 1,800 rounds takes 613 ms |
| 2% bad shares: the cluster's CPU ms for a block's shares | From 136 to 618 | From 173 to 196 |
| The chain halts for 10 of 40 rounds | A harness that drops timeouts reports a p99 of 388 ms | The p99 is a timeout |

The worst steal time in these runs was 18 to 49%.

## Against 0.4.0

Version 0.4.0 (dab586e) and the development commit 08898ffe alternated on the same 24 machines, three times each, for 20 to 60 s. That commit precedes
some savings of CPU time at the peak. The worst steal time was 22 to 64%, and an asterisk marks a saturated host.

| Case | Version | Full p50 | Slowest round | Refused or timed out, % | CPU ms a block |
|---|---|---|---|---|---|
| `zaredo.toml` | 0.4.0 | 388, 395, 382 | 455, 469, 597 | 0 | 9.5, 9.8, 9.6 |
| | 08898ffe | 384, 384, 382 | 424, 437, 421 | 0 | **10.2, 10.0, 10.2** |
| At 25,000 a second | 0.4.0 | 981\*, 711, 697 | 1,509, 939, 1,205 | 48, 0.65, 19 | 29, 29, 29 |
| | 08898ffe | 577\*, 576\*, 630\* | 833, 1,302, 958 | 0.01, 15, 0.12 | **36, 37, 37** |
| The loss of a region at that load | 0.4.0 | 1,269\*, 1,282\*, 1,442\* | 2,305, 3,091, 2,810 | 89, 92, 83 | 37, 41, 40 |
| | 08898ffe | **2,014\*, 2,736\*, 3,150\*** | **5,491, 5,803, 9,374** | 46, 53, 73 | **65, 76, 86** |
| Five regions, 1,500 validators, 10,000 a second | 0.4.0 | 926\*, 551, 657\* | 1,544, 1,301, 1,317 | 0.06, 0, 7.5 | 20, 18, 20 |
| | 08898ffe | 630\*, 590\*, 570\* | 1,494, 1,908, 1,172 | 0.01, 0, 0.01 | **26, 26, 25** |
| Five regions, 1,000 a second | 0.4.0 | 386, 381, 405 | 522, 683, 489 | 0 | 10.2, 10.5, 10.4 |
| | 08898ffe | **431, 452, 446** | 514, 973, 603 | 0 | **11.6, 11.6, 12.0** |

Here bold means worse than 0.4.0. The lanes complete more transactions at the peak, and cost a quarter more CPU time there. A later single pair of the last case,
after a change to the sums of votes, had a p50 of 369 against 381 for 0.4.0.

`zaredo.toml` also alternated on one idle machine of 32 cores with one disk, which its 1,000 validators nearly fill.

| Version | Full p50 | Full p99 | Refused transactions | CPU ms a block |
|---|---|---|---|---|
| 0.4.0 | 471, 455, 451 | 1,258, 3,462, 3,250 | 0, 2,969, 3,791 | 11.2, 10.7, 10.5 |
| a5f94567 | 469, 457, 476 | 1,844, 733, 1,480 | 143, 0, 107 | **11.4, 11.0, 11.5** |

## The highest rates, slow links and old blocks

These ran on one idle virtual machine of 32 EPYC cores without AVX-512, at share width 1, with the data in memory. The code of e3db3197 alternated with 0.4.0,
three runs each. `scenarios/measure-limits TIERCERT /dev/shm CASE` repeats a row.

| Case | Figure | 0.4.0 | 0.5.0 | Goal |
|---|---|---|---|---|
| `batches`: six validators for 120 s | Final transactions a second | 64,000 | 250,000, with **0.07%** refused in one run | 250,000 |
| | Full p99 | 605, 572, 513 | **645,** 480, 443 | 500 |
| `batches-at-one`, for 20 s | One validator's intake a second | 22,000 to 29,500, singly | 250,000 | 250,000 |
| `links-100`: 24 validators, overloaded | Payload, in % of 100 Mbit/s | 25, 25, 25 | **39, 47, 40** | 60 |
| | Slowest round | 793, 756, 895 | 1,868, 460, 1,432 | |
| `slow-disk` of 1 MB/s in the quorum | Slowest round | 2,829, 4,273, 3,721 | 532, 513, 508 | 1,000 |
| `slow-link` of 10 Mbit/s in the quorum | Slowest round | 6,910, 3,996, 4,493 | 770, **2,093, 1,347** | 1,000 |
| `policers` of 10 Mbit/s | Slowest round | 3,210, 3,601, 3,340 | **1,187,** 691, 624 | 1,000 |

At 250,000 a second a validator uses 1.05 GB. In single runs, **1.3%** were refused with all data on one virtual disk, and **12%** in memory that the virtual machine had never used.

The remaining figures are from earlier development commits of this version.

| `cargo bench -p tiercert-api --bench NAME`, three runs on that machine | Result |
|---|---|
| `intake`: the API alone, with four threads | 80,000 to 86,000 a second singly, 1.1 to 1.4 million in JSON batches, and 2.0 to 2.2 million in binary ones |
| `lookups`: verified blocks at 1,000 transactions a second | 2,200 to 2,680 a second in binary ranges, and 290 to 340 singly. JSON ranges, unverified, reach **1,520 to 1,660,** against a goal of 2,000 |
| `lookups`: an old proof by id and expiry, from a virtual disk, in the worst position | At most 41 ms, and 1.4 KB with four validators |

`scenarios/pruning.toml` ran for an hour at 10,000 transactions a second, at commit 240bcec on 8 cores. A validator's disk stayed at 752 to 765 MB, and its memory at 91 to 100 MB.
The full p99 was 384 ms, against 357 in 20 minutes without pruning on another machine. **49 of 7,200 rounds exceeded 1.1 times that,** with up to 643 ms.

`cargo bench -p tiercert --bench join` starts nodes with [`sync-state`](../docs/pruning.md) on a chain of 172,800 heights that retains 400, without an application. In three runs on 32 EPYC cores,
a new follower was ready after 1.8 to 1.9 s, and a validator with a new disk voted after 2.4 to 4.9 s.

[Lanes](../docs/lanes.md#figures) has simulated figures for slow links. The [ledger](../docs/ledger.md#performance) and [followers](../docs/followers.md#measured-speed) have their own.

## Not measured

More than 1,500 validators, a power cut of all machines, and the scenarios in `scenarios/faults` and most of `scenarios/ordinary` have not run at full size with this version.
The journal has [their figures for 0.3.0](figures-of-0.3.0.md), some of which missed their limits. A shipped scenario without a figure here is not known to meet its limits.

## Method

[`scenarios/publish`](../docs/report.md#publishing) made the runs of the first four sections at commit e3db3197, on 24 virtual machines with 8 AMD EPYC cores each. The three regions have emulated one-way delays of
20, 80 and 150 ms, and the five 25 to 133 ms. The network has MTU 1,500, cubic and 0.1% loss between regions, through tunnels that use the machines' cores.
Except in the doubling, the share width was 6, at which one share cost 4.6 to 4.8 ms to check and merge.
Seven machines with much steal time were replaced beforehand. No published run was repeated or left out.
Later commits of 0.5.0 change the catch-up, the handling of overload, and two rules for sets of under 100 validators.
