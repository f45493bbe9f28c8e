# A validator that repaired blocks at a handover stayed without its share

**Found by** an independent test, by a model. It entered the epoch while the blocks of the ceremony were missing. After the repair it was `ready`, but one further failure halted the chain.

**Cause.** An instance got its share only at its creation.

**Fix.** A thread looks for the share every 2 s, and adds it to the running scheme. The validator keeps the permits of the blocks that are not full, so the share also ends a halt that has begun.

**Cost.** The validator counts as down for up to 2 s after the share is stored.

**Test.** `running_validator_takes_a_share_that_is_stored_late_and_ends_the_halt` in `crates/cli/tests/process/changes/roles.rs`.
