# After the loss of its log, a node's own `gap.confirmed` let `sync-state` skip a lost block

**Found by** a review, by a model, from reading, and then shown on real processes.

**Symptom.** The archive had lost a block. A validator lost its log files, and kept the rest of its data directory. `sync-state` passed over that block with exit status 0, although no operator had confirmed the loss.
The command sees only the validators that it names, so a series of such restores could erase the last copy without a warning.

**Cause.** [The consent](bug-lost-archive-block-prevents-restore.md) was that the file exists beside an empty log, since no node creates it there. But a log can become empty beside the file.

**Fix.** The node's file has content, and the operator's is empty. `sync-state` deletes one with content beside an empty log. The node replaces the operator's file after the first block, so a consent applies once.

**Cost.** After each loss of the log, the operator confirms again. No release has written this file.

**Test.** `block_that_no_node_has_stops_no_pruning_and_no_confirmed_restore` now also deletes only the log, after a run of the node and after a confirmed restore.
