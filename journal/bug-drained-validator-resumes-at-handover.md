# A drained validator voted again after a missed handover

**Found by** an independent test, by a model. It was paused while an epoch ended. A second drain then relied on its votes, and the two stops halted the chain.

**Cause.** It entered the epoch through the follower's role, which built a new instance without the drain.

**Fix.** The drain is part of the [state that both paths move](process-state.md).

**Cost.** None.

**Test.** `drained_validator_that_learns_of_a_handover_from_an_upstream_stays_drained` and `drained_follower_does_not_attest_and_becomes_a_drained_validator` in `crates/cli/tests/process/changes/roles.rs`.
