# Where the earliest height and the epoch are stored

**Problem.** A deleted segment must never count as damage, which stops store votes, and a retained block must never be deleted. An epoch's validators must be stored atomically
with the log's entry into it, and outlast all pruning. The options below were compared on paper.

| The earliest height | Result |
|---|---|
| A file of its own, synced before each deletion | A restore can pair it with another log, in which it hides or deletes the wrong blocks. Its loss turns all pruned heights into damage |
| A record in the log | The writer must run for each deletion, and the record is lost with `active.log` |
| **A field of each new segment header** | It costs no sync, and cannot be separated from its log. Deleting only what the newest *sealed* header covers also survives the loss of `active.log` |

The cost is a lag of two segments, 128 MiB at most, and a halted chain prunes nothing more.

A block's body stays in the segment in which the block was proposed. So deletion stops at the oldest segment that the first retained one refers to.
Each segment's frame headers are also checked for a retained block just before its deletion. One deletion every 2 s is up to 32 MiB a second, five times what 25,000 transactions a second add.

| The entry into an epoch | Result |
|---|---|
| A frame | Fewer syncs, but a damaged frame header would leave votes of two epochs under one number |
| **A new segment** | The existing rename makes it atomic. It takes about eight syncs, with those of the epoch's file |

| The owner of a directory | Result |
|---|---|
| A digest of the vote key, for all | Old segments have only an index, so every tool would need both, and the keys |
| **The index in the genesis, or else a prefix of the vote key** | The chain id fixes the key of each such index, so old headers stay valid as they are |

The floor file keeps its 53 bytes, by shortening the chain id to 8. It is written in place, and a power cut could separate a new length from the new bytes.

**Tests.** `epochs.rs` and `pruning.rs` in `crates/storage/tests/log` stop the log at each sync in turn. One test also drops unsynced writes and renames.
