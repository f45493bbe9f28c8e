# A correct gatherer paid for a faulty caller's forged results

**Found by** an independent review of the code, by a model, and then shown in the simulator. One validator ran surveys through every gatherer, and ended each with 17 forged groups.
Correct validators were listed as down in 27% of the samples with 4 validators, and in 39% with 31. A restart took 6.2 s in place of 1.7 s. No validator lost its readiness.

**Cause.** A gatherer passes a result on unverified. Each recipient charged it for every group, checked or not, which was more than the gatherer had charged the caller. Its real surveys were then refused too.

**Fix.** A result costs the checks that it causes, which end at the first invalid group of each kind. With one faulty validator among 4 to 70, nobody was listed as down.

**Tests.** `forged_surveys_of_one_validator_list_no_correct_one_as_down` in `crates/sim/tests/simulator/survey_floods.rs`.

**Open.** With f such callers the gatherers still exceed their shares, as `forged_surveys_of_f_validators_list_no_correct_one_as_down` shows, which is expected to fail. `quorum_margin` is then too low,
and a restart took up to 4.2 s. A price for a call that covers the whole shard was rejected on paper: it would refuse correct origins when all validators start. Charging the origin needs its signature in every step.

**Cost.** None.
