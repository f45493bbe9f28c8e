# A deleted checkpoint of the dealing epoch stopped the pruning until a restart

**Found by** a review, by a model, from reading, and then shown on real processes.

**Symptom.** After a change had dealt new shares, `ceremony-0.checkpoint` was deleted on a running validator that had not pruned that epoch yet. The file did not return, and the validator pruned nothing.

**Cause.** While the log has the epoch's blocks, the `pruning` thread waited for the `ceremony` thread to write the file. That thread returns to an earlier epoch only at a start.

**Fix.** Once the `ceremony` thread has finished the epoch, the `pruning` thread replays it from the log, checks that it yields the next epoch's keys, and writes the file. It reads the thread's progress before the file, so it never
replays an epoch whose checkpoint is about to be written.

**Cost.** One replay of that epoch, during which nothing is pruned.

**Test.** `running_node_derives_a_lost_checkpoint_of_the_dealing_epoch_from_its_log_and_prunes`.
