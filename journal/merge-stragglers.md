# The merge waits for its slowest merger

**Problem.** A certificate needs every partial sum of one attempt, since each depends on all contributors. At the peak on 24 machines the merge took [98 ms](where-the-time-goes.md), and 177 on slower ones.

**Method.** `cargo run --release -p tiercert-sim --example combining` simulates 1,000 validators on 24 hosts of 8 cores, with 2% offline and 2% bad shares, and no transactions. The tables have the mean time in ms from the first
preliminary certificate of the slowest region to its first full one. **Each cell is one run of 30 or 40 blocks, and differences below about 5 ms are noise.** The simulator charges 90 µs for a merged share in every mode.
For these tables a temporary patch charged 500 µs and 32 for each share in `batch` mode, after [the measured](critical-path-cpu.md) 2.3 ms for 56 shares, and an estimated 450 for each in `individual` mode.

| Hosts | `--cpu-slowdown` | `--steal-percent` | `--period-ms` |
|---|---|---|---|
| Ordinary | 1 | 20,2,8,2,15,4,2,8 | 100 |
| Pausing | 2.5, and 1.5 for `individual` | 55,5,20,5,30,10,3,10 | 150 |
| Unequal | 9,2,3,2,6,2,2,2 | 30,2,10,2,20,5,2,5 | 100 |
| Saturated | 9,6,7,6,8,6,6,6 | 45,5,20,5,30,10,5,10 | 150 |

| `batch` | Ordinary | Pausing, seeds 1 and 4 | Unequal | Saturated | Messages | Merged shares |
|---|---|---|---|---|---|---|
| 24 mergers, as before | 16.4 | 68.2, 57.0 | 41.3 | 123.4 | 19.6 to 20.0 | 2.1 to 2.4 |
| **8 mergers** | **12.8** | **49.6, 43.8** | **38.2** | **119.9** | 19.3 to 19.7 | 1.5 to 2.1 |
| 6 mergers | | 50.4 | | | 19.4 | 2.3 |
| 8, ranked and hedged | | 50.8, 43.7 | 34.3 | | 19.3 to 19.7 | 2.4 to 2.7 |
| The same without a budget for hedges | | 50.5 | | | 19.5 | 3.1 |
| 8, and a checker waits at most 16 ms for its group | | | | 122.5 | 19.8 | 2.2 |
| 8, and no wait before an attempt with late mergers | | | | 126.9 | | |

| `individual` | Pausing, seed 2 |
|---|---|
| **24 mergers, as before** | **96.9** |
| 12 mergers | 126.0 |
| 24, ranked and hedged | 99.4 |

**Choice.** In `batch` mode, 8 of a region's 24 mergers get the shares. The slowest of 8 is less often paused than that of 24, and a part of 83 shares still takes only about 3 ms. The groups of a failed merger spread over the
other 16, so that none reaches its quarter. The roles and messages are those of 0.5.0, whose checkers merely use all 24. In `individual` mode a part's CPU time dominates, so nothing changes.

**Ranked and hedged was the expected winner, and gained nothing that the noise does not explain.** The coordinator kept an average of each host's answer times, and gave slow hosts a part only when it had to. At 1.5 times the median answer
it started an attempt without the stragglers, under a budget that successful hedges repaid. The likely reason: an attempt starts when barely t shares have arrived, so it needs every merger, and one without a quarter of them needs nearly all shares.
The code is commit 9b26ace5, which the next one reverts.

| Not built | Why |
|---|---|
| Each group at two mergers | By counting, 1.7 more messages for a validator and block, of 19.5: the shares, their reports, the commit gate's echo and the returning certificate |
| Partial sums before the preliminary certificate | [P3](../docs/promises.md#p3-order-and-no-retraction) forbids it, and the last shares arrive no earlier than the last votes |
| Slow mergers pass their shares to fast ones | Only the coordinator can compare them, so it needs a new message |

**What stands in the way.** On saturated hosts fewer mergers gain nothing. The shares are reported in time, and 98 of 120 ms follow the first request. That is a wait for a core at each of four hops: the merger's protocol thread, its worker, its protocol thread again, and the coordinator.
Merging on the protocol thread would remove up to two of them. It was not tried.
