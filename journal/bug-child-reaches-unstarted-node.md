# A child application reached the data directory of a node that started later

**Found by** an independent test, by a model, on real processes.

**Symptom.** With several nodes of one user, the first child could read the others' `control.token`, and write their logs.

**Cause.** A data directory was recognized by `control.token`, which only the first start creates.

**Fix.** The files that `init` and the log create mark it too. An empty directory is still not recognized.

**Test.** `child_can_neither_read_the_secrets_nor_change_the_node`.
