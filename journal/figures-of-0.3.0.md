# Figures of 0.3.0 and 0.4.0 that were not measured again

These are the figures before [those of 0.5.0](figures-of-0.5.0.md), most of them for cases that 0.5.0 has not run at full size. Times are in ms.
Unless a section names another commit, they are single runs of 9a2bdb2 (0.3.0) at share width 6, on 24 virtual machines of 8 cores in three regions, with MTU 1,500, cubic and 0.1% loss.
Some fault scenarios were shortened: to 7 s where f fall silent, and to 18 to 70 s for withholding, slow validators and the rolling restart.
`scenarios/faults` ran at af75863, and the power cut at 9568a0d or de5defb.

## An ordinary day

`zaredo.toml` ran without a timeout, a missed slot or a refusal. The network floor is 300 ms, or 160 ms with 10 validators.

| Validators | Rounds | Preliminary p99 | Full p50 | Full p99 | Saved p99 | Full p99 in `individual` mode, 300 rounds |
|---|---|---|---|---|---|---|
| 10 | 300 | 261 | 190 | 271 | 331 | 297 |
| 50 | 300 | 361 | 333 | 374 | 454 | 376 |
| 100 | 300 | 360 | 348 | 370 | 452 | 377 |
| 500 | 300 | 355 | 351 | 369 | 445 | 382 |
| 1,000 | 1,002 | 367 | 361 | **384** | 457 | **421** |
| 2,000 | 100 | 388 | 389 | 411 | 498 | |
| 4,000 on 48 machines | 100 | 418 | 414 | 446 | 520 | |

The 1,002 rounds are three runs, with a p99 of 384, 385 and 375. In them, a transaction has its full proof within 0.9 s at p99. A validator uses 9.1 ms of CPU
for each block, combining aside, and the busiest up to 46 ms. The first block is saved 1.6 s after the launch, and 5.1 s with 4,000.

Version 0.2.0 alternated with those runs. The slowest of its 90 rounds took 366, 375 and 370, against 374, 375 and 373 in the first 90 of this version.
It used 9.7 ms of CPU.

## More load

| Scenario | Result |
|---|---|
| `ordinary/peak-load`: 1,000 validators, 10,000 transactions a second | Full p99 452 over 60 rounds, transaction p99 1.0 s, none refused. 19 ms of CPU a block |
| `scale/highest-rate`: 100 validators, 50,000 a second | None refused, transaction p99 1.6 s, over 40 rounds |

## Faults

These are in `scenarios/ordinary`, with 1,000 validators. No round timed out, and no run broke a promise. Bold figures miss the scenario's limit.

| Scenario | Slowest round | Transaction p99 | Also |
|---|---|---|---|
| `f-silent`, 10 seeds | 911 to **1,692** | 1,368 to 2,724 | 2 seeds exceed 1,500. No transaction failed |
| `f-silent-region`, the middle region, 3 seeds | 1,476, **1,658, 2,817** | 2,127 to 4,045 | Every vote then crosses the longest link. **13** transactions timed out in the last |
| The same for another region, 7 seeds | 855 to 1,175 | 1,689 to 2,291 | |
| `many-withhold` | 1,522 | 1,932 | After 10 s, the median is 415 and the slowest round 445 |
| `aggregators-withhold`; `relays-withhold` | 986; 486 | 1,293; 1,005 | |
| `few-slow` | 402 | 938 | 1.04 times the p99 before |
| `rolling-restart` | 410 | 939 | No missed slot |
| `one-frozen`; `one-clock-off` | 847; 389 | 1,082; 909 | |
| `all-killed` | 5,484 | Refused meanwhile | Finality resumes 2.4 s after the restart |
| `restart-while-f-silent` | 2,635 | 2% timed out | Finality resumes after 1.7 s |

Those in `scenarios/faults` have 500 validators and the peak load. All met their limits.

| Scenario | Slowest round | Also |
|---|---|---|
| `clock-ahead`, `exactly-t`, `offline-few`, `combiners`, `aggregators` | 432, 459, 492, 496, 574 | No failed transaction |
| `slow-validators`, `proposer`, `lost-disks`, `silent-f` | 764, 920, 1,026, 1,390 | Likewise |
| `offline-f`, `byzantine` | 1,659, 1,841 | 3,700 and 17,000 transactions refused |
| `quarter-restart`, `staggered-partition`, `damaged-disks` | 1,312, 2,824, 4,624 | Caught up in 2.4, 1.9 and 8.5 s. 24, 16,000 and 12,000 refused |
| `quorum-loss`, `region-cut-off`, `one-way-partition`, `kill-all` | No quorum | Finality resumes after 0.7, 1.0, 1.6 and 2.0 s. The first two had 22 and 3 timeouts |

After a **power cut** of all machines, with 980 running validators at the peak load, the last saved block was on all 980 disks, in both of two runs.

## One machine

On 32 virtual cores without AVX-512, one disk and injected delays, at share width 5 and commit fefc523, three runs of 200 rounds each. None had a timeout,
a missed slot or a refusal.

| `zaredo.toml` | First saved block | Full p50 | Full p99 |
|---|---|---|---|
| 1,000 validators | 6.2 to 6.7 s | 480, 451, 450 | 676, 492, 496 |
| 500 in `individual` mode | 3.1 to 3.4 s | 428, 428, 431 | 453, 447, 453 |

The first run lost 1.9% of its CPU time to the hypervisor, and the others 0.02% at most. A run that lost 22% had a median of 2 s.

- After a stall of 5 s, the rounds of 1,000 validators were normal 8.5, 9.5 and 7 s after its end, at b39f925.
- On 8 cores they start in 42 s and finalize a block every 1.3 s, with 0.96 times the CPU for each. Only 4% of the transactions complete.
- 1,000 validators in `individual` mode saturate the machine.

## Changes since 0.3.0

Version 0.3.0 and commit 90d7cb0 alternated on one machine with 32 virtual cores, three runs each, at share width 5 and with injected delays.
1,000 validators nearly fill that machine, so their times follow the CPU time that the hypervisor took. The `peak-load` rows are of commit 8c7aeca.

| | 0.3.0 | 0.4.0 |
|---|---|---|
| `zaredo.toml`, 1,000 validators, 60 rounds: full p50 | 1,634, 1,344, 601 | 1,366, 463, 473 |
| Steal time, in % | 26, 22, 4.8 | 19, 0.2, 0.5 |
| Slowest round | 2,511, 2,010, 711 | 1,886, 506, 537 |
| Missed slots | 15, 6, 0 | 5, 0, 0 |
| Saved p50 | 1,955, 1,644, 761 | 1,889, 646, 661 |
| CPU for each validator and block | 12.4, 10.8, 9.5 | 11.5, 9.3, 9.6 |
| Messages, likewise | 18.9, 17.5, 17.1 | 19.8, 18.6, 18.6 |
| `ordinary/peak-load`, 100 validators, 40 rounds: slowest round | 401, 406, 396 | 410, 404, 408 |
| Saved p50 | 402, 412, 409 | 606, 612, 611 |
| CPU for each validator and block | 39, 39, 36 | 41, 41, 39 |
| `ordinary/all-killed`, 1,000 validators: seconds until finality resumes | 23.6, 14.5, 12.6 | 28.2, 15.5, 14.8 |
| Steal time, in % | 21, 6.8, 1.4 | 18, 5.5, 3.1 |

The steal time favours 0.4.0 in `zaredo.toml`. Two runs of 0.3.0 with at most 0.2% had a full p50 of 460 and 455, a saved p50 of 500, and 8.6 ms of CPU.
With 13 to 21% for both, the full p50 was 1,389 to 1,675 in 0.3.0, and 1,623 to 1,933 at commit dea182e.
The check reported a halt in the first `all-killed` of each version. Level saved arrives 0.1 to 0.2 s later, because its certificate now waits for a sync.
Finality needs one more round trip where the quorum does not need the proposer's region, and that was not measured on real machines.
On one machine both versions miss the 3 s of `all-killed`.

## Scenarios that miss a limit

A run of these exits with 1. The shipped scenarios that no page has a figure for are not known to meet their limits.

| Scenario | Limit | Measured |
|---|---|---|
| `ordinary` | Full p99 345; CPU 4.5, and 25 for the busiest | [An ordinary day](#an-ordinary-day) |
| `ordinary/individual` | Full p99 390 | Likewise |
| `scale/validators-2000` | Full p99 400 | Likewise |
| `ordinary/peak-load` | Full p99 450; CPU 10 | [More load](#more-load) |
| `scale/highest-rate` | Transaction p99 1,500 | Likewise |
| `ordinary/f-silent`, `f-silent-region` | Slowest round 1,500, in some seeds; no failed transaction | [Faults](#faults) |
| `scale/one-machine` | Full p99 600, in one run of three | [One machine](#one-machine) |
| `links/slow-region` | No failed transaction | 1 to 5 failed |
