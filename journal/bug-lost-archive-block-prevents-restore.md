# One lost old block stopped all pruning, and every `sync-state`, for good

**Found by** an independent test, by a model: one flipped bit in a long-pruned block of the only archive. No validator pruned any more, and none with an empty disk could be restored, also with `gap.confirmed`.

**Cause.** `archived_height` ends below the first damaged block, and both took it as their bound, although keeping later blocks saves no copy of that one.

**Fix.** A node passes over that damage if it has no copy of the block, not even a pruned one, and the archive has read every block that it is about to delete. So no deletion removes a last copy.
`sync-state` also needs `gap.confirmed`, and that no named validator has the block: it cannot see the other nodes, and a series of restores could otherwise erase the last copy. No node creates that file beside an empty log any more, so there it is the operator's statement.

| Rejected | Why |
|---|---|
| A list of lost heights on the archive | A wrong entry would let validators delete the last copy, and disks fill until an operator acts |
| Create the file just before the skip (built) | A run that failed at the lost block left it, so its repetition passed. The test found that |
| No confirmation for `sync-state` | See above |

**Test.** `block_that_no_node_has_stops_no_pruning_and_no_confirmed_restore`.

**Limits.** An archive of release 0.5.0 reads nothing on request, so its damage still stops the pruning. The status names only the first damage, so a later one shows only when its segment is due for deletion, which it prevents.
A new archive cannot copy past a lost block.
