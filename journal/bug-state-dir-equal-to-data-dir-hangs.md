# With `state_dir` equal to `data_dir`, the ledger hung without a message

**Found by** an independent test, by a model.

**Symptom.** The ledger never listened, and the log said only that the node could not connect.

**Cause.** It waited for a lock on the directory, which the node holds.

**Fix.** The [confinement](application-confinement.md) starts no child whose `state_dir` contains a file of the node, and names that path.

**Cost.** None. With `confine = false`, or under another supervisor, the ledger still waits.

**Test.** `state_directory_that_holds_a_private_path_is_refused`.
