# A margin of 1 with two of four validators running

**Found by** an independent test of suspected bugs, by a model.

**Symptom.** Before the genesis time, validators that had never started counted as up. During a halt, so did those with a lost vote log.

**Cause.** The margin began with the genesis block's report, which lists everybody. During a halt it counted any answer to a survey.

**Fix and cost.** It counts only [signed answers](bug-quorum-margin-counts-slow-clock.md), and begins with the validator alone. A recovering validator signs
only while there is no progress, and only if its log lets it resume.

**Tests.** `validators_that_never_started_are_down_before_the_genesis_time` and `validators_with_lost_logs_are_down_during_the_halt` in
`crates/sim/tests/simulator/margin.rs`.
