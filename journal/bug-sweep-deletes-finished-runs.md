# A joining host deleted another sweep's results

**Found by** an independent test of the harness, by a model.

**Symptom.** A machine with a finished sweep joined another one as host 1, with the same `--out`. All 9 files under `runs/` were gone, a
note of the user included.

**Cause.** Only host 0 read `sweep.json`, and every host called `remove_dir_all` on the directory of each pending run.

**Fix.** Every host compares `sweep.json`, and refuses a directory with results that host 0 lacks. No run directory is deleted: a retry
moves the earlier files to `replaced-run-N`. A finished run that cannot be read is refused, where it was deleted and repeated. Result files
are replaced by rename, so a crash leaves none half written.

**Test.** `joining_host_refuses_a_directory_with_the_results_of_another_sweep`,
`resumed_sweep_reports_the_runs_that_it_does_not_list_and_deletes_no_file`.

**Cost and alternatives.** One sync for each result file. The other removals, renames and truncations in `bench` and `report` touch only the
run's own `cluster-*` directory, a partial copy of a history whose original is on its host, and a report, which the runs rebuild.
