# A report replaced the page of a run

**Found by** an independent test of the harness fixes, by a model.

**Symptom.** `bench report results --out results` overwrote the `report.html` of the run in `results`.

**Cause.** Both pages have one name.

**Fix.** `bench report` and `bench sweep` refuse an `--out` that holds the results of a run.

**Test.** `output_directory_has_one_writer_and_keeps_earlier_results`.

**Cost and alternatives.** That command needs another `--out`. Setting the page aside would separate it from its summary.
