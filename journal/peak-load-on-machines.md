# The peak load and the doubling on real machines

**Questions,** left by [the first runs](first-doubling-on-machines.md). One machine of 32 cores cannot run 1,000 validators at 25,000 transactions a second, nor a ceremony of 500.

1. Where does a host's CPU time go at 25,000 transactions a second, and which role saturates first? Do the fixes that follow carry that load?
2. Which rounds of the doubling are slow, and why? How long do the calibrated width and a `dkg` of 1,000 take?
3. Do five regions carry the peak through the loss of one?

The smallest cluster that answers them is the published one: 24 machines of 8 cores, with MTU 1,500, cubic and 0.1% loss. It is given back between the series.

## The guess was CPU time, and it was wrong

All runs had 25,000 transactions a second, which are 50 Mbit/s of payload, and lanes.

| Commit | Validators | Machines | Payload, Mbit/s | Timed out | Validators' cores | Observation |
|---|---|---|---|---|---|---|
| 2fa03fa | 1,000 | 24 | 14 | 11% | 79 of 192 | A third of all CPU time was idle. No function had over 2.5% of the samples |
| 2fa03fa | 500 | 24 | 44 | Not recorded | 53 | |
| 2fa03fa | 120 | 24 | 25 | Not recorded | 25 | Half of the load fails on nearly idle hosts |
| ea1cfbf | 120 | 12 | 40 | 13% | 18 of 96 | With a log line for each batch and acknowledgement |

The second guess was the window, or TCP at 0.1% loss. The log refuted it: for 16 s every batch had its quorum within 70 ms of the idle round trip, and no lane was limited.
Then the sources changed with the roles. All validators acknowledged each batch of the new sources, and yet two of the three lanes got nothing into blocks.
Their entry validators gave up after 3 s, sent their backlog to a standby, and the same happened there.

**The cause was the cut.** It named runs of consecutive transactions, and at most 256 of them. Each duplicate or already final transaction ended a run. A new source gets everything that
is not final again, so its first batches are full of such holes, and the block ended at the 256th, before the later lanes. The scenario's 1% of duplicates alone makes 125 holes a block.
The simulator's cases had no duplicates, and those with 120 validators had a tenth of the transactions at ten times the size.

## With one part for each batch

All rows are single runs on 24 machines, at share width 6. Each commit had other machines, so rows of different commits are no comparison. None alternated with dab586e.

| Commit | Case | Completed | Full p50 / p99, ms | Transaction p99 | CPU ms a block | Worst steal time |
|---|---|---|---|---|---|---|
| 240bcec | 1,000 validators, 25,000 a second, on new machines | All | 463 / 1,100 | 3,077 | 35.4 | 35% |
| 809b501 | The same after 30 s of warm-up | All | 467 / 668 | 2,027 | 36.2 | 36% |
| 240bcec | 1,000 a second | All | 401 / 494 | 961 | 9.9 | 52% |
| 809b501 | Five regions, 1,000 validators, 1,000 a second | All | 349 / 434 | 964 | 9.9 | 38% |
| 809b501 | Five regions, 1,500 validators, 10,000 a second | All | 434 / 527 | 1,577 | 21.9 | 31% |
| 84a6089 | The same, on new machines | All | 487 / 649 | 1,773 | 23.7 | 37% |

The first run on new machines was slow each time, with up to 50% steal time while the validators' memory grew. The hypervisor probably provides each page at its first use. That was not traced.

At the peak, the hosts are half idle on average, but those with much steal time are nearly full. The profile is flat: SHA-256 has 3% of all samples, copies 2.2%, page faults 2%, and the allocator 1.5%.

## The loss of a region

`five-regions/region-loss.toml`. After the loss, the quorum needs 667 of about 775 validators, so the third slowest host sets the pace.

| Commit | Validators | Completed | Timed out | Slowest round, ms | Note |
|---|---|---|---|---|---|
| 809b501 | 1,000 | 29% | 69% | Timeout | New machines, with rounds of 1.2 to 2.4 s before the loss. **No block was final for 23 s,** which the check reported |
| 809b501 | 1,000 | 62% | 37% | 6,142 | Rounds were under 640 ms before the loss, and grew to the end |
| 809b501 | 1,000 | 41% | 57% | Timeout | |
| 809b501 | 500 | All | 0 | 994 | Up to 633 ms from 10 s after the loss |
| 84a6089 | 1,000 | All | 0 | 1,839 | Other machines, one of them saturated. The last ten rounds had a median of 849 ms |

Under 3% were refused, so admission did not see that overload. A client repeats a submission at another validator after 2 s, and again after 4 more. Sources put each copy into their lane,
and the copies displaced new transactions. From 84a6089 on, the source of a limited lane drops them. In the simulator, with three copies on overloaded links, that raised the final transactions from 632 to 1,085.
**On machines the one run with it does not prove that this was the cause.** The 23 s without a final block are not traced.

## Ceremonies

`doubling.toml` at share width 1. No run had a timeout, a missed slot or a refusal.

| Commit | Activation | Full p50 before and during, ms | Full p99 | Worst steal time |
|---|---|---|---|---|
| 2fa03fa with lanes | None in 100 s | 387, 391 | 668 | 37% |
| 240bcec | None in 150 s | 381, 412 | 788 | 50% |
| 809b501 | None in 150 s | 356, 430 | 662 | 51% |
| 84a6089 | 107 s | 366, 390 | 559 | 10% |

In the first three, blocks carried about 185 KB of the ceremony. The first guess, a limit by the spread of stripes, changed nothing. The limit was four times the median size of the latest bodies, and most of those were small batches.

At share width 6 the harness asked for 37 GB on each of 24 machines, which have 26. That refusal went unnoticed for 12 minutes, with the cluster idle. On 39 machines, 84a6089 then included 150 of 167 dealings
in 585 s, where the run ended. That is about 0.5 MB a second, against 0.7 at width 1 and a limit of 1. The goal of 8 minutes needs 0.75. Why blocks stay below their limit is not traced.

`dkg` for 1,000 validators, 20 of them absent, took 133 s at 240bcec and 90 s at 84a6089.

## Level saved

At 240bcec it arrived 165 ms after level full at the median. A saved certificate waits for the sync of the next vote for eight times the duration of a sync, and that was the third highest of 16 samples.
Waits for a core lengthen such samples, and 3.9 syncs a block showed that the wait rarely saved one. It now follows the median. With five regions at 809b501, the gap was 43 ms at the median and 96 at p99.
That is another layout on other machines, so the gain is not established.

## An hour of pruning

Two further machines of 8 cores ran `pruning.toml` at 240bcec, because the development machine was never idle for an hour. Each ran once, and all transactions completed.

| | Duration | Validator's disk, MB | RSS, MB | Full p50 / p99 / slowest, ms | CPU ms a block | Steal time |
|---|---|---|---|---|---|---|
| With pruning | 60 minutes | 752 to 765 | 91 to 100 | 164 / 384 / 643 | 62 | 5.3% |
| Without | 20 minutes | 530 to 3,156 | 89 to 92 | 160 / 357 / 387 | 52 | 2.3% |

49 of 7,200 rounds exceeded 1.1 times the p99 without pruning. The machines differed in steal time and in their time to sync, 1.3 against 0.8 ms, so the miss cannot be attributed to pruning.
