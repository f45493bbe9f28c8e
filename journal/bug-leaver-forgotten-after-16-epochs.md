# Restarted validators forgot a leaver after 16 epochs

**Found by** an independent test, by a model. After 17 changes of a parameter and a rolling restart, no validator admitted the only leaver.

**Cause.** A start rebuilt the list of leavers from 16 epochs, while a running process kept 64 leavers of any age.

**Fix.** A start reads the epochs backwards until the list is full.

**Cost.** On a chain with few leavers, a start reads every `.epoch` file. That is not measured for large sets.

**Test.** `restarted_validators_admit_a_leaver_of_17_epochs_ago` in `crates/cli/tests/process/changes/roles.rs`.
