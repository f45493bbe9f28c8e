# Validators deleted blocks that the archive had lost

**Found by** reading, and shown by an independent test, both by models. A sealed segment of the only archive was deleted or overwritten. Four minutes later the validators had pruned its blocks, and a saved transaction was on no node.

**Cause.** `archived_height` covers only known damage. The scrub reads a block once a day, and a retention can be 200 s.

**Fix.** Before a node deletes blocks, in the pruner or in `sync-state`, each archive reads them past its page cache, through `GET /v1/replication/intact`. A damaged block stays on the validators, and the archive repairs it from them.

| Rejected on paper | Why |
|---|---|
| A retention of at least two scrub periods | Nodes prune a whole backlog at once when pruning is turned on, or an archive returns from a backup |
| The archive reads each block as it leaves the retention | The other rules can hold the deletion back for hours after that |
| The node downloads the blocks from the archives | A thousand validators would each download the chain twice |

**Test.** `nodes_keep_a_block_whose_damage_the_archive_has_not_noticed`.

**Cost.** Each step of the pruner sends one more request to each archive for every 8 MiB, and prunes at most 4,096 heights. An archive reads a height at most once in 10 s, however many nodes ask, and drops its segment from the page cache.
An archive of 0.5.0 lacks the route, so its status is believed as before.
