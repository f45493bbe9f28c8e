# A run reported another run's results

**Found by** an independent test of the harness, by a model.

**Symptom.** A second `bench run` with the same `--out` deleted the live history of the first. The first then printed the second's rounds,
and passed a limit that it had missed.

**Cause.** `bench run` took no lock, deleted what it found, and read its history back by name.

**Fix.** `run`, `sweep`, `merge` and `report` lock `bench.lock` in `--out`. The file names the run, so that its hosts can still share a
directory. Earlier results move to `replaced-run-N`, which searches skip. A run checks the chain id of the history that it reads back, for a
file system that does not forward locks.

**Test.** `output_directory_has_one_writer_and_keeps_earlier_results`,
`only_writers_with_one_id_share_a_directory_and_only_the_first_prepares_it`.

**Cost and alternatives.** A reused `--out` grows until the user deletes `replaced-run-*`. Refusing a used directory would have broken every
script that repeats a run. A lock for each host would have let host 1 of one run in beside host 0 of another.
