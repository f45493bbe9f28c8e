# The margin allowed a stop that halted finality

**Found by** an independent test of the core, by a model. Of seven validators, five had only the links of a ring among them. The margin was 2, and stopping the other two halted finality.

**Cause.** The [link test](bug-margin-ignores-links.md) keeps the survivors connected, but [that is not enough](bug-line-of-validators-halts.md): progress is certain only if one of them reaches a quorum directly.

**Fix.** With up to 16 validators, each reply to a probe names the peers that have missed its sender's last two rounds, or that it has never heard. The margin is at most the largest m for which m+1 counted validators each
reach t+m counted ones, themselves included. One of those survives any m failures, with a quorum. For two periods after a peer's return, its own reply overrides older reports about it, so it counts as soon as before.

The first version took a link for working until two rounds had failed, and ignored all reports about a peer that had returned. Another independent test, by a model, showed that a restart then raised the
margin to 2 again for some seconds, which is when an upgrade reads it. `restart_does_not_raise_the_margin_above_what_the_links_allow` shows that.

| Rejected on paper | Why |
|---|---|
| Counting only a validator that reaches all peers, or only a clique | One cut link would lower the margin, although finality survives |
| Each validator judges only its own links | The operator may stop that very validator |
| Signing the unreached peers in the survey | Different sets do not aggregate. A faulty validator can claim to vote anyway |

**Tests.** `margin_allows_no_failure_of_the_last_validator_that_reaches_a_quorum` and `finality_survives_the_margin_with_random_cut_links` in `crates/sim/tests/simulator/margin.rs`. On 600 seeds
of the latter, 6 halted before and none does now. It requires a saved block within 120 s, and not that validators stay ready.

**Cost.** 4 bytes in a reply, and 4 for each unreached peer. The margin can be too low where the regular routes happen to avoid the failed links.

## More than 16 validators

Nobody probed all peers there, so `finality_survives_the_margin_with_cut_links_in_a_large_set` halted within its margin.

**Fix.** The same rule applies, with counts from the surveys.

- Each validator probes 256/n further peers in each period, at least 1, and 15 after a miss. A peer is unreached if it misses a probe, signs a survey, and misses another. So a crash or a restart never counts.
- It signs their number as `Fact::Unreached`, rounded up to one of eight values so that signatures aggregate. With several among its last 15 peers, it extrapolates. Without any it signs nothing.
- Two counted validators that share no recent result take each other for crashed, so an observer counts their link as failed.

The delay is one sweep and nine periods. No bound can be much shorter at that rate of probes: a link that carries no message cannot be told from a working one, and t/2 failed links can lower the margin.

| Tried or rejected | Why not |
|---|---|
| Two misses, each followed by a signature | Over failed links the surveys omit a validator for several periods. The test above still halted |
| The count as a field of `Fact::Voter` (on paper) | No gatherer could omit it, but a reserved survey would take eight checks, so a flood could again list correct validators as down |
| One bit for "reaches all" (on paper) | One faulty validator that ignores probes would lower the margin to 0. Now b of them lower it by at most 2.5 b, up to b = 160 |

| In the simulator | Before | After |
|---|---|---|
| Halts of 40 rings of 17 to 31 validators, whose margin is used 17 s after the cut | 32 | 3 |
| Likewise after 38 s, which is about one sweep | Not run | 0 |
| Messages for each validator and block, of 22 / 100 / 1,000 healthy ones | 66.2 / 39.2 / 17.85 | 69.1 / 39.5 / 17.85 |
| Handshakes, likewise | 0 / 0.33 / 0.27 | 0 / 0.42 / 0.28 |
| CPU time in ms, likewise | 16.3 / 11.25 / 7.79 | 16.7 / 11.33 / 7.80 |

Before the sweep ends, the margin can still be too high: with a fifth of the links of 130 validators cut, it was 32 after 90 s, and the rule gives 21. Each value that is reported costs one more check for each survey,
and a validator repeats up to 15 probes in each period.

**Tests.** `margin_of_a_large_set_is_never_too_high_after_a_sweep` and the three after it.

**One validator with a direct quorum is not enough there,** as an independent test of the margin, by a model, showed on 22 processes: it collects votes for only 2 s in every n seconds, and no block came for a minute.
So most of the remaining validators must reach a quorum. Healthy and crashed cases stay exact, and so does the margin under false reports of f validators. The halts and margins above are from before this rule.
That a majority suffices is not proved. The test is `margin_of_a_large_set_is_0_if_only_a_minority_reaches_a_quorum`.

[A majority proved too few](bug-majority-margin-allows-slow-stop.md), and this design also [took untested links for working](bug-margin-assumes-working-links.md). Those entries have the present rules.
