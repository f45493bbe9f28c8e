# A failover that needs a starved host

**Problem.** With exactly t validators left, finality waits for the slowest. Beside a host whose cores pause for 300 of each 400 ms, a failover took 4 to 10 s. f paused validators of 2,000 on
24 machines caused rounds of 6 s, and once a halt of 28 s. [Two earlier attempts](repetition-budget.md) failed, because the long timeouts also keep a saturated cluster stable.

## What the traces showed

Every message of simulated failovers was logged, with 40, 80, 1,000 and 2,000 validators. The healthy validators had replaced all failed roles after 0.7 s. The rest had five causes.

| Cause | Trace | Change |
|---|---|---|
| A starved validator allows for 16 times its lateness | It sent its vote to a paused combiner at 0.9 s, and to another one at 3.2 to 3.7 s. A starved combiner held the last vote for 0.85 s in a batch | [The number of waits is measured](#measuring-the-waits) |
| A sender's third or fourth hedge is the sender itself | 644 of 667 validators became combiners, and sent 35,000 sums a second. Of 2,000, each aggregator had 350 peers, and each proposer as many gatherers | Hedges keep to the order that the senders of a hop share, until `get_fan_in_attempt` |
| The third hedge also goes to the collectors | Two validators had 1,133 peers each, 1.2 s after the pause | Likewise. That is attempt 6 with 1,000 validators, after 3 s, and attempt 11 with 2,000, after 7.5 s |
| A validator that avoids an active combiner also votes at all aggregators, which is meant for a cut link | After a mass failure a third of all do so, until the reports change. Each aggregator had 690 peers, and the own vote of a starved one left 1.3 s late in every view | If a certificate shows that the combiner is absent, that too waits for `get_fan_in_attempt` |
| Absent proposers were skipped at once only for 1.5 s after the root | The first view outlasts that. Three absent proposers in a row then cost 1 s each | Also in the first 5 views after the root |

The merges that follow a stall also end in any order. A full certificate above a missing one started a catch-up at every validator, with 58,000 queries in a second, although nobody stored either block.
A validator that holds those blocks now waits longer, by the same factor, unless a saved certificate shows that others store them.

## Measuring the waits

The factor 16 is the number of hops that wait for a core *if every host is as slow as this one*. Each proof tests that assumption: the time from the proposal time to the proof, divided by the lateness,
is the number of waits that the view really had. `hedge_us`, `local_us` and `batch_us` use the median of 16 such ratios, and at most 16. The lateness that this leaves out is also deducted from the time of a sync.

A ratio needs no budget. When a healthy cluster is suddenly overloaded, the ratios that it holds are large, since its timers were punctual. So its timeouts grow with the first late timers, as before.
The second earlier attempt failed in that case. A host needs nine views to learn that it is starved alone. Faulty validators can only lengthen proofs, which at worst restores the factor 16.

## Results

Simulated, with f validators paused. Each cell has the median and the worst seed, in seconds.

| Build | 40 validators, 14 seeds: longest time between full blocks | 1,000 on 12 hosts, two starved: slowest round | Median round of the first 7 s |
|---|---|---|---|
| 05ca6137 | 3.7 and 8.0 | 4.1 and 6.4 (5 seeds) | 2.1 and 3.4 |
| Lateness ignored, as a lower bound | 1.9 and 3.3 | | |
| Measured waits | 2.4 and 4.0 | 3.9 and 7.0 (3 seeds) | 2.4 and 4.0 |
| Also the bounds on fan-in, and the deferred catch-up | | 3.7 and 7.7 (5 seeds) | 1.4 and 4.7 |
| Also the quick skip for 5 views | | 3.1 and 4.3 (5 seeds) | 1.2 and 2.1 |

The most senders of votes to one of 1,000 validators are now 59.

`repro/f-paused.toml`, 2,000 validators on 24 machines, in turns:

| Build | Worst steal time | Slowest round, s | Hedges | Transactions that timed out |
|---|---|---|---|---|
| With all changes | 52% | 2.4 | 13,008 | 364 |
| Before | 38% | 3.8 | 22,648 | 1,843 |
| With all changes | 36% | 2.9 | 16,919 | 156 |

## What failed

- **Removing the sender from its own hedges** halted one seed for 7.6 s. A standby combiner then never added its own vote to the sum of the others, and the quorum lacked only that one.
- **Applying two of the bounds to small sets.** Six validators on congested links took a slow combiner for absent, and without the direct votes one round took 12.5 s instead of 5.0. Five that had lost shares
  needed the early catch-up: 1,432 ms instead of 861. Both now grow with the set, and change nothing below 200 validators. The figures above are from before that.
- **Taking every late proof as evidence of absence,** also without a timeout of the validator's own vote, changed the slowest round by under 0.1 s in 5 seeds.
- **A `local_us` that ignores the time of certificates** gave 3.1 and 3.9 s instead of 3.1 and 4.3, which is within the spread of the seeds.
- **Having healthy combiners or aggregators ask for missing votes** was not built. Shards follow hosts, so all candidates of a starved shard are starved. An aggregator would have to connect to every
  missing validator of its region, most of which have failed.

## What remains

**A starved host that also lacks blocks** halts finality for 2.4 s at the median of four seeds, but one of them takes 9.1 s, against a limit of 6. It was not traced.
With only the measured waits, on an earlier base, the worst of 12 seeds took 5.8 s. So that test is still expected to fail.

**f failures still cost more than one view.** A validator whose relays have all failed votes to skip after 350 ms, and with exactly t left that view has no commit quorum. Its block becomes final with
the next one. Only then do the timers of its shares start, so a validator that has not learned of its absent checker needs one more hedge.

**Cost.** In a large set, a quorum that needs the collectors forms later: after 3 s instead of 0.9 with 1,000 validators, and 7.5 s with 2,000. Faulty aggregators that forge absences can have
correct proposers skipped in 5 views after the root, even if those begin after the first 1.5 s.
