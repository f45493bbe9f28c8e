# "Losing a region" ignored stopped validators

**Found by** an independent test of open suspicions about the harness, by a model.

**Symptom.** With exactly a quorum online after a `stop` fault, the report said that finality survives the loss of any region.

**Cause.** Only `kill` and `pause` counted as offline.

**Fix.** Every lasting fault that halts a process counts, also if it starts in the warm-up.

**Test.** `every_fault_that_keeps_a_process_down_for_the_whole_window_counts_as_offline`.

**Cost and alternatives.** A count in the summary would not have corrected the reports of existing runs.
