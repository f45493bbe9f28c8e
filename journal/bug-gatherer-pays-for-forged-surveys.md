# A correct gatherer paid for a faulty caller's forged results

**Found by** an independent review of the code, by a model, and then shown in the simulator. One validator ran surveys through every gatherer, and ended each with 17 forged groups.
Correct validators were listed as down in 27% of the samples with 4 validators, and in 39% with 31. A restart took 6.2 s in place of 1.7 s. No validator lost its readiness.

**Cause.** A gatherer passes a result on unverified. Each recipient charged it for every group, checked or not, which was more than the gatherer had charged the caller. Its real surveys were then refused too.

**Fix.** A result costs the checks that it causes, which end at the first invalid group of each kind. With one faulty validator among 4 to 70, nobody was listed as down.

With f such callers the gatherers still exceeded their shares, and `quorum_margin` was too low. No price can prevent that: a fair share shrinks with the number of callers, at each of the three
levels. So each term reserves one survey for each region's scheduled origin (`recovery/periodic.rs`). Its calls carry the term, and have an account of their own.

| A call to the gatherer of | Keeps its term if the caller is | In each term |
|---|---|---|
| A region | The scheduled origin of a region | Once |
| A shard | An aggregator of the region, standby ones included | Once for each region |
| One validator | In its shard | While that account allows |

Any other call loses its term, and is served as before. A validator recognizes the later steps by the key of its nonce. If the gatherer has exceeded its ordinary share, only the voters of a reserved result are checked.

| Rejected on paper | Why |
|---|---|
| A price for a call that covers the whole shard | It would refuse correct origins when all validators start |
| Charging the origin | It needs a signature in every step, and a defence against replays |
| Counting recent votes as answers | They do not show what `Fact::Voter` does, so the margin could be too high |

**Tests.** The four `forged_surveys_*` tests in `crates/sim/tests/simulator/survey_floods.rs`.

**Limits.** Faulty gatherers can still omit answers. By calculation, a shard of 32 exceeds the reserved account if most aggregators of its region flood it. The surveys of a start are not
reserved, and a restart during a flood, which took up to 4.2 s, was not measured again.

**Cost.** Up to 5 bytes in a call, and another tenth of a core that faulty validators can use up.
