# Starved hosts, and a budget for hedges that is not merged

**Problem.** An independent test, by a model, paused the validators of one host for 300 of each 400 ms. Timeouts allow for 16 times the lateness of timers, so `hedge_us` became 5 s while a view
lasts 1.5 s. That host did not catch up after a stall, a failover beside it stopped finality for 4 to 7 s, and for 10 to 22 s if it lacked blocks. **A [third attempt](starved-failover.md) has since shortened the two halts.** The first is [fixed in part](bug-starved-host-never-catches-up.md). The stretch
keeps hedges from multiplying on saturated hosts, so it cannot just be removed.

The simulator now pauses groups of processes on a host (`Host::pause_and_run_us`). The three tests in `starved_hosts.rs` fail on 68e0e4c2.

## The attempt

It is commit 4ba11315, which is in the history of main, although its changes are not.

- Lateness raises `hedge_us` to at most 750 ms while a budget lasts. Timely views repay hedges, and each hedge or late view beyond 8 doubles what lateness may add.
- Repeated checks and merges of shares have a second budget, which full certificates repay.
- The waits for stored blocks ignore the budget, since the number of open requests bounds them.
- A peer that lacks a requested height answers with `StoredHeights`, which ends that request at once. The wire format is unchanged.

| Simulated | 68e0e4c2 | The attempt |
|---|---|---|
| A starved host is not ready, 10 to 20 s after a stall of 6 s, 4 seeds | 100% | 0% |
| Longest halt in a failover, median and worst of 4 seeds | 4.0 and 6.6 s | 2.5 and 3.2 s |
| Likewise, if the host lacks blocks | 13.4 and 13.5 s | 3.1 and 5.1 s |

| Real processes | Before | The attempt |
|---|---|---|
| `work-per-block.toml` on 32 idle cores, one run: messages, of at most 21 | Not run beside it. An earlier run had 18.1 | **24.8**, without a timeout |
| `combine-collapse.toml`, three runs in turns: median round on 6 cores, ms | 494, 469, 673 | 489, 482, 1,106 |
| On 4 cores. No round timed out | 1,700, 1,716, 1,951 | 1,957, 1,804, 1,925 |
| The script of the catch-up, on a busy machine, with an earlier draft | Ready for 0 to 23% | 90% |
| The script of the failover, limit 4 s, likewise with two drafts | 4.3 to 7.3 s | 5.6 and 4.5 s. The other 10 freezes took 2.0 to 3.7 s |
| The script of the lagging host, limit 6 s | 10 to 22 s | 1.7 s on an idle machine. Drafts had 7.3 and 11.0 s on a busy one |

**Why it is not merged:** it misses the limit of `work-per-block.toml`, and only about 190 of the 580 simulator tests were run on it. None of those failed.

## What was learned

- **The budget alone does not keep a saturated host stable.** A sync waits for a core too, so 8 times the sync time is a second stretch by lateness. A draft that subtracted lateness from syncs collapsed
  when 100 validators became ten times slower: 132 messages for a validator and block with a burst of 8, and 113 with 3. Without that it was 50, and 45 with the old stretch (medians of 3 seeds).
- With a burst of 3, a failover spent the budget itself. `hedge_us` then reached 3.9 s, and one view took 3.6 s. With 8 that still happens while every quorum needs the starved host on a busy machine.
- Charging only hedges was a wrong guess. On a saturated host most added messages are surveys, nonces, probes and queries, whose timers also follow `hedge_us`. Charging late views too, and
  starting without the burst, passed `slowness.rs`. Those messages are also the first suspect for the 24.8, which is not traced.
- A bound of 450 ms instead of 750 shortened the median failover from 2.4 to 2.0 s, with a worst of 3.9 instead of 3.3 s (16 seeds).
- **The collapse of combining did not repeat** on the idle machine, with either build: on 4 cores a block's shares cost less than on 8. In the simulator, 120 validators with individual checks on 3 cores
  merged 4.1 shares for a validator and block instead of 2.0, and checked 1.1 instead of 1.0. The budget gave 2.7 when it covered only the hedges to checkers, and 2.3 with those to mergers and coordinators.
  By the code, a merger's report is timed at every height of a backlog, and each standby coordinator that it reaches starts a merge. The timer of a share also runs while two lower heights are checked.

**Next:** try the bounded waits for stored blocks and the refusal alone, which change no hedge. Then keep the timers of surveys, nonces and probes at the full stretch, and make only the hedges prompt.

## A second attempt

The 24.8 was not traced, but [the work of a starved machine](bug-starvation-raises-work-per-block.md) was. The second attempt is the commit "Try shortening a starved host's timeouts in a stall, within a budget".
It changes no timeout while views are timely. If they were timely at the same lateness, that lateness does not explain a stall. So a stall divides `hedge_us` and `local_us` by the stretch of the last
timely view, for up to 16 s that only timely views refill.

| Simulated, 4 seeds: median and worst halt, s | Beside a starved host, limit 4 | If it lacks blocks, limit 6 |
|---|---|---|
| A stall shortens `hedge_us` to 750 ms | 3.4 and 4.5 | 9.3 and 9.7 |
| To 450 ms, and `local_us` to 75 | 2.5 and 2.6 | 6.1 and 10.2 |
| That, only after 8 timely views with late timers | 2.6 and 2.8 | 7.5 and 10.4 |

Probing despite an overdue sync changed nothing, and neither did charging a long view less. A cap on the view's slack gained at most 0.2 s. The halt of 10 s had short timeouts and no gap between views above 4.2 s.

**Why it is not merged:** `host_that_is_10_times_slower_makes_no_work` fails with 450 ms, with 64 messages for a validator and block against 41 when healthy. It passed with 750 ms, on an earlier base.
The guess was that the first views of a sudden overload are still timely, but the last row fails too. **Next:** log when that test's validators have a budget.

Only one part is merged: on a slow host, a first timeout causes probes only if its view stalls.
