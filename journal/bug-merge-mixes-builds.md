# Histories of different executables were merged

**Found by** an independent test of the harness, by a model.

**Symptom.** With `--start-at`, two of three hosts ran another executable, and the summary named only host 0's.

**Cause.** Such hosts have no handshake, and the merge compared everything but the build.

**Fix.** The merge and the check refuse different builds.

**Test.** `histories_of_different_builds_are_refused`.

**Cost and alternatives.** The difference shows only after the run, since those hosts are independent.
