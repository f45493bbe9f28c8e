# Validators deleted segments after their archive had lost the blocks

**Found by** an independent test, by a model. The only archive got a new disk just after the validators had raised their earliest height. They answered its refill with 410, and 36 s later deleted the last copies.

**Cause.** The archives were asked when a height was pruned, but the scrub deleted its segment two segments later, or hours later in a backlog. Nothing could stop or undo that.

**Fix.** The `pruning` thread deletes the segments itself. Just before each, the archives must report every pruned height, and read that segment's blocks from their disks.
If they lack a pruned block, the node lowers its earliest height again as far as its blocks are intact, so the archive can copy them. Entries of the index are freed with their segment, and no longer before.

**Rejected on paper.** Passing the archives' height to the scrub: a deletion on that thread could then overtake the restoration of the same blocks.

**Tests.** `archive_with_a_new_disk_gets_the_pruned_blocks_that_are_not_deleted_yet` and `restored_heights_are_not_deleted_until_their_pruning_is_durable_again`.

**Cost.** An archive reads a block a second time for each node's deletion, unless another node asked within 10 s. A pruned node asks for its status twice in each step. `earliest_height` can now fall while a node runs, as it could at a restart.
Results that were deleted with the restored blocks are missing until another node supplies them.
