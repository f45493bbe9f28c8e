# View timeouts that follow measured slowness

**Problem.** Each timeout raised a backoff and each final block halved it. So faulty proposers raised it at will, and on a slow network it oscillated.
All figures here are simulated.

| f faulty of 31, longest gap in 120 s, median and worst of 6 seeds | 0.2.0 | Now |
|---|---|---|
| Two blocks, each to half of the validators | 6.8 s, 12.7 s | 0.7 s, 0.9 s |
| Colluding | 11.3 s, 67.1 s | 2.1 s, 3.1 s |

The first row is the gain of skipping on two signed proposals, together with the removal of the backoff. The second also includes the new schedule and
overlay. With 100 validators and 20 seeds, collusion gives 5.1 s and 6.9 s. A validator cannot tell a faulty proposer's view from a slow network.
It knows only that most views have correct proposers, so it uses a low quantile.

| Tried | Result |
|---|---|
| The second shortest of 8 **view durations** | Failed. With 450 ms between all regions, a validator that enters a view late leaves it soon, so the quantile stayed low. Gaps reached 22 s without one skipped view |
| The same quantile of the **time to finality** | Kept. At 2, 3, 6 and 10 times `max_delay_ms`: no skipped view once measured, and gaps of 0.6, 0.9, 1.8 and 3.0 s. 188 validators on a host that becomes 4 times slower skip no view |
| 750 ms instead of 1,500 for a complete proposal, from the third view after the root | Failed. It should have shortened runs of faulty views. But with withholding role holders it lost the correct views between them: worst of 12 seeds 11.3 s against 7.2 s |
| Skip at once if the last *prepare* proof lacks the proposer | Failed. A hedged vote is absent too, and a correct proposer lost its view. It now gets one delay |
| Count every failed view towards the growth during a stall | Failed. Forged absences fail views within milliseconds: slowest round 6.0 s, against 3.9 s when early skips are not counted |
| Send the proof of equivocation only down the tree | Validators behind a withholding combiner waited for their timeouts: worst of 20 seeds 10.0 s. Answering hedged votes with it gives 6.9 s |

Forged absences need no distrust state. They count only for 2 s after the root's slot, which bounds what they add to a gap.

**Limits.** The 10 s hold for randomly placed faulty validators. Each consecutive faulty turn can cost a timeout and a round of skip votes, up to 2.4 s
while role holders withhold. A cold start of 188 validators on a host that is 10 times too slow took over 4 minutes to its first final block. With
infinite view timeouts its second block took 124 s, so the queues, not the timeouts, set that limit.
