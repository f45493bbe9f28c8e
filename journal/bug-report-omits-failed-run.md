# The verdict was "yes" beside a run that had failed

**Found by** an independent test of the harness, by a model.

**Symptom.** A `bench run` at the doubled size lost a validator during its start, and left an empty directory. `bench report` over its
parent said yes.

**Cause.** Only a sweep wrote `failure.json`, and only after an error.

**Fix.** Every run writes `failure.json` before the launch, and deletes it once the results are written. So a killed harness leaves one too.

**Test.** `run_that_fails_or_is_killed_before_its_history_begins_is_in_the_report`.

**Cost and alternatives.** An interrupted run at the doubled size makes the verdict inconclusive until it is repeated, merged or deleted.
