# A child application reached the data directory of a node that started later

**Found by** an independent test, by a model, on real processes.

**Symptom.** With several nodes of one user, the first child could read the others' `control.token`, and write their logs.

**Cause.** A data directory was recognized by `control.token`, which only the first start creates.

**Fix.** The files that `init` and the log create mark it too. So does being empty, for a directory of the node's user that `command` does not name.

**Cost.** An application whose own empty directory is beside the node's must name it in `command`, or use `state_dir`.

**Test.** `child_can_neither_read_the_secrets_nor_change_the_node` and `empty_directory_beside_the_nodes_is_private_unless_the_command_names_it`.
