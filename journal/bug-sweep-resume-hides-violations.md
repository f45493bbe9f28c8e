# A resumed sweep forgot the runs that it did not list

**Found by** an independent test of open suspicions about the harness, by a model.

**Symptom.** A sweep with a halt at size 5 said no. Resumed with `--sizes 4`, it overwrote the report with yes, and exited with 0.

**Cause.** The report was built from the listed runs, and from the failures of this command alone.

**Fix.** The report and the exit status come from all of `runs/`.

**Test.** `resumed_sweep_reports_the_runs_that_it_does_not_list_and_deletes_no_file`.

**Cost and alternatives.** A shorter sweep exits with 1 until the unlisted failure is retried or deleted.
