# `bench merge` succeeded with an unverified promise

**Found by** an independent test of the harness, by a model.

**Cause.** Only `bench check` read the list of unverified promises, although `run` and `merge` also judge by their exit status.

**Fix.** All three exit with 1, after writing their results. `--allow-missing-hosts` still succeeds if a history is missing, since that is its documented purpose.

**Test.** `interrupt_deletes_the_data_and_leaves_a_valid_history`, which expected status 0.

**Cost.** A script that merges an interrupted run must accept status 1.
