# A false checkpoint denied a validator its share for good

**Found by** an independent test, by a model. An endpoint without keys served an empty checkpoint 1,000 blocks ahead of the chain. `sync-state` stored it, the validator skipped the next ceremony, and no restart or repetition gave it a share.

**Cause.** Any height up to 1,024 above the tip passed, also when a running node replaced a lost file. Nothing reacted when the replay of an ended epoch found no change.

**Fix.** A checkpoint's height must follow a proven block. A node with `archives` takes the checkpoint only from those, all that answer must agree on its content, and the lowest height counts.
A replay of an epoch that dealt shares must end in a ready change, or its checkpoint is discarded. A directory of 0.5.0 is compared with the archives once. See [the design](one-retention-rule.md).

**Test.** `false_checkpoint_is_not_stored_and_a_stored_one_costs_no_share`.

**Cost.** Archives store their checkpoints at different heights, up to 256 apart. If an approval lies between them, the command copies the whole epoch, or can be repeated later. A single listed archive can still hide approvals, which keeps the node out of one ceremony, but not from its share.
