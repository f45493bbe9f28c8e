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

## A sudden delay with exactly t validators

**Problem.** The quantile needs eight slow views before it moves. With exactly t validators, one early skip vote fails a view, so 800 ms of
sudden delay stopped finality for all of those, and for the growth that followed.

| Longest gap, median and worst | Before, 100 seeds | Now, 300 seeds |
|---|---|---|
| All links between regions | 18.8 s, 33.2 s | 4.6 s, 8.1 s |
| The links of one region | 14.6 s, 27.3 s | 3.7 s, 7.4 s |
| What one validator sends | 4.1 s, 11.0 s | 1.3 s, 3.5 s |

The first idea was a measurement that faulty proposers cannot forge. Two were examined on paper, and neither was built:

- **The time from an own vote to the proof.** A proposer forges it by sending its block to half of the validators. With one slow region it
  alternates between zero and two delays, so neither its minimum nor its maximum serves.
- **Probes.** Most validators have no connection to another region. A slow minority that the quorum needs looks like faulty peers that answer late.

So the slack accepts forgeable samples at once, and a budget bounds what they add to one gap.

| Tried | Result |
|---|---|
| The highest of the last 3 samples, with a budget of 2.25 s | First row: 4.7 s and 12.2 s. The rest was the merge, which discarded sums that came after its timeout |
| Let an expired merge attempt complete | Kept: worst 8.1 s |
| Count every view that is not final | Failed. Withholding proposers that forge absences cost a round of 8.9 s, against a limit of 6 s |
| Ignore views whose skip round was quick | Failed: 10.1 s there, probably because validators without slack measure the wait for those with it |
| Ignore skipped views without a proposal, and a validator's own | Failed: 7.4 s there, and a median of 6.2 s in the first row |
| Ignore skipped views without a proposal, or that ended within 900 ms | Kept: 5.3 s there |
| Budgets of 1.2, 1.65 and 2.25 s | Medians of 5.3, 4.5 and 4.5 s in the first row, and the same worst case. The budget is 1.5 s |

The decay by a quarter and the growth by 300 ms are gone. The slack ends after two quick views, and grows blindly only by half of each measured view.

**Cost.** Colluding proposers can spend the budget in each gap. Their longest gap among 31 validators and 40 seeds has a median of 2.5 s and a
worst case of 6.7 s, against 2.3 s and 8.2 s before. With 100 validators and 20 seeds it is 3.6 s and 8.8 s, against 5.1 s and 6.9 s. Both
comparisons include the changes to the overlay of the same period.
