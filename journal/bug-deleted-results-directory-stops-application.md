# A deleted results directory stopped the application until a restart

**Found by** an independent test, by a model.

**Symptom.** After `results` was deleted under a running node, each write of a record and each start of the child failed.

**Cause.** Only the node's start created the directory.

**Fix.** The write of a record and the start of a child create it again. The node then fetches the lost results.

**Cost.** One `stat` for each block.

**Test.** `execution_continues_after_the_results_directory_is_deleted`.
