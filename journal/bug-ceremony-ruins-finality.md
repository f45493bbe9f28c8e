# A doubling to 1,500 validators ruined finality

**Found by** an independent test, by a model, on 24 machines. **It is improved, and not fixed:** the goal of 1.25 times the median round is missed, and one long run collapsed.

**Method.** 760 validators become 1,500 at share width 1, at 3,000 transactions a second, with 45,000 subscribers, 3% withholding, and 2.5% restarting every 11 s. Each of the 24 machines runs 63 nodes.
Width 6 needs 60 GB a machine, and was not run. One run each, of 80 s unless stated. The worst host lost 20 to 49% of its time, so the runs differ by more than some changes do.

## Causes

The CPU time of each thread, sampled on every host, showed three.

1. **Pings.** Every node pinged 40 members of the next set every 2 s, throughout the change. The thread that carries a machine's traffic went from 0.25 cores to 0.5. Only a `drain` reads the answers, so only it pings now. That thread then rose from 0.33 to 0.40.
2. **A fixed rate.** 500 KB a block, to 63 nodes, is 500 Mbit/s for a machine. The rate now follows the rounds: see `system_data/throttle.rs`.
3. **Subscribers sustain a collapse.** Once rounds exceed 3 s, validators are not ready and end their streams. 45,000 subscribers then try other regions about once a second, which saturates that thread, so the rounds stay long. The load's end ends it within 10 s. **This is open.**

## Measurements

| Regions | Build | Median round before, during | Ratio | Missed slots | 503 | Dealings by about 82 s |
|---|---|---|---|---|---|---|
| 5 | 05ca6137, 180 s | 791, 3,710 | 4.7 | 168 | 294,335 | 60 by 178 s |
| 5 | No pings, fixed rate | 651, 1,736 | 2.7 | 38 | 13,143 | 45 |
| 5 | **No pings, at least 25% of the rate** | 871, 1,220 | 1.40 | 10 | 2,865 | 14 |
| 5 | That, under `SCHED_IDLE` | 689, 890 | 1.29 | 2 | 7 | 19 |
| 5 | No pings, at least 10% | 692, 1,044 | 1.51 | 7 | 5,448 | 6 |
| 3 | Pings, fixed rate | 431, 831 | 1.93 | 3 | 0 | 95 by 90 s |
| 3 | Pings, at least 25% | 393, 575 | 1.46 | 0 | 0 | 13 |
| 3 | That, under `SCHED_IDLE`, beside a host that lost 62% | 402, 1,186 | 2.95 | 0 | 0 | 17 by 90 s |
| 3 | **No pings, at least 25%,** three runs | 412, 609; 448, 605; 398, 513 | 1.48, 1.35, 1.29 | 0, 1, 0 | 0, 17, 0 | 13 to 24 |

All rows but the first have the harness's newer subscribers. The change needs 254 dealings.

**A run of 230 s with the merged design, in five regions, collapsed** about 50 s into the change: blocks came every 2 to 12 s, and the harness then lost three hosts. So no run has shown this change to its end.

## Decisions

- **The least rate is a quarter.** Below a fifth, a window's dealings outlast their dealers' timeout, and further dealers are asked. A tenth gained nothing.
- **The usual round is each validator's own median** of the last 31 without system data. A validator that starts during a ceremony has none, and uses five times `max_delay_ms`, as do blocks without transactions.
- **It starts at the full rate.** A ramp would cost every small change 12 blocks.
- **`SCHED_IDLE` (96456f0a) stays out.** One run gained and one lost, and it costs 150 lines with unsafe calls.
- **Full blocks in every fourth slot** would keep the median, but a block without a fragment counts four times towards the dealers' timeout. Not built.

**Cost.** A change takes up to four times as long on a chain that it slows.

**Tests.** `dealings_yield_while_rounds_are_late`, which fails with a fixed rate, and those in `throttle.rs`. Only the measurement shows the pings.

**Next:** let a refused subscriber wait at its endpoint, on its open connection, while no other endpoint has a newer block.

`scenarios/doubling.toml`, in one run whose worst host lost 64%, took 174 s in place of 89, and so **misses its limit of 120.** Its median round went from 458 to 547 ms, a ratio of 1.19.
