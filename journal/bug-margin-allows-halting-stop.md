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

**Open.** With more than 16 validators nobody probes all peers, so links that fail so widely that a stop leaves no direct quorum can go unnoticed. Of 27 such rings of 17 to 22
validators, 7 halted within their margin. `finality_survives_the_margin_with_cut_links_in_a_large_set` is expected to fail. No fix was built: the exact rule takes probes between all
pairs, and an estimate from the reply of one sampled peer would let any faulty one lower the margin.

**Cost.** 4 bytes in a reply, and 4 for each unreached peer. The margin can be too low where the regular routes happen to avoid the failed links.
