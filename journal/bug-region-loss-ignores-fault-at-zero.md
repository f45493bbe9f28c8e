# "Losing a region" ignored a fault with `at_s = 0`

**Found by** an independent test of the harness fixes, by a model.

**Symptom.** Exactly a quorum was online for the whole window, and the page said that finality survives the loss of any region.

**Cause.** The page compared the recorded start with 0, which it follows by milliseconds. The ranking of setups did the same.

**Fix.** Both take the planned start from the scenario in the summary.

**Test.** `fault_counts_as_offline_by_its_planned_start`.

**Cost and alternatives.** A new field with the planned start would leave existing summaries wrong.
