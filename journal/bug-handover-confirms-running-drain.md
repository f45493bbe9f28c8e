# A handover confirmed the running drain of a validator that stayed

**Found by** an independent test, by a model. The validator learned of the new epoch from an upstream. `drain` exited with 0 after half a trial, and the validator then voted.

**Cause.** The driver took every exit to the follower's role for a departure from the set.

**Fix.** No change of role answers a command. A follower whose epoch lists it confirms nothing, and the next instance fails the trial, as after an ordinary handover. See [process-state](process-state.md).

**Cost.** None: that drain must be repeated in the new epoch.

**Test.** `follower_is_drained_only_outside_the_set_and_with_a_settled_pool` in `crates/node/src/follower/drain.rs`. On processes the case needs a race of 625 ms, so only the script shows it.
