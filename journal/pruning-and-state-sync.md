# Pruning and state sync

**Problem.** A node may delete old blocks, but a validator derives its share from a ceremony's blocks, and evaluates changes from a
checkpoint that summarizes its whole epoch. A node that starts in the middle needs both, from endpoints that it does not trust.
The options were compared on paper.

| The checkpoint of a node without the old blocks | Result |
|---|---|
| Replay the epoch from an archive | Right, but an epoch can last years |
| A running hash of the system data in each block | It proves completeness, but is a new validity rule, and the freeze also counts the proposers of blocks without system data |
| **Keep each approval's signature in the checkpoint** | A liar can omit or reorder approvals, but cannot start a change that t operators have not signed. The victim's attestation matches nobody's only since the [session id covers the approvals](ceremony-review.md#a-second-review) |

| The ceremony of the present shares | Result |
|---|---|
| Never prune above it | Nothing is pruned between two changes |
| Every node writes a transcript during the ceremony | It doubles hundreds of MB of writes at the busiest time, also where nothing is pruned |
| **A node that prunes copies header, metadata and system data first** | The certified last header authenticates the copies backwards, so any node can supply them |

**No backfill.** The first design stored one recent block, and let the node repair the earlier ones as damaged. Peers prune the oldest
of those at the chain's rate, so a range could become irreparable, which stops store votes for good. `sync-state` now copies forward from
the oldest needed block, and leaves no damage. The same race remains for its first request, so nodes keep an eighth more than `retain_blocks`.

**An archive's saved height is not enough.** It does not fall when a block is damaged. The status therefore has `archived_height`.

**Tests.** The index of transactions needs three minutes of blocks, which is too long for a test. So the bound is computed from slot times,
and the tests restart their nodes with clocks ten minutes later.

## What a review found

| Defect | Fix |
|---|---|
| Store votes continued with a damaged copy of a ceremony, or a damaged epoch | One flag suspends them. A pruned log starts with it set, until the copies are checked, so it needs no file of its own |
| Storage forgot a damaged height when it pruned it, but the protocol did not. No peer had it, so store votes stopped until a restart | The protocol gets the earliest height. It also no longer announces pruned heights to peers that catch up |
| A validator that does not prune could never repair a block that its peers had pruned | It asks its upstreams and archives when the repair makes no progress. Exempting old damage was rejected: such a block may belong to the ceremony |
| A node from `sync-state` without `archives` never checked its copies | The thread runs for every pruned log |
| An endpoint could name a later first height for the ceremony. The validator then had no share, and repeating the command kept that checkpoint | A fetched ceremony is replayed, and must yield the next epoch |
| `sync-state` succeeded although the application needed blocks that the log had skipped | It fails, and names the heights |
| An archive lost its mark with its disk, and `sync-state` then gave it only the recent blocks | The mark is also in the configuration |
| One archive under two URLs counted as two | The status has a random id. It is that of the process, since one in the directory would be copied with a backup |

Pins for readers were never used, and are deleted. A read that races with pruning gets `pruned`.

An assertion `earliest_height < app_height` had been removed after a failure under load. It was indeed wrong, since only an executed block adds to `app_height`.
The intended property is back: the log begins below the block of the snapshot.

**Power cuts.** The first tests stopped the log at each sync, and kept all unsynced writes. `power_cuts.rs` now lists every combination of synced and unsynced names and contents.
It found no defect. Nor did 30 kills in `scenarios/faults/kill-while-pruning.toml`, on a saturated machine.

## A retained empty block counted as pruned

The test of the joiner failed in 1 of 20 runs on an overloaded machine: for 120 s, the joiner's status code for the results of its second block differed from the archive's.
The test did not print the codes, so this cause comes from reading and was not reproduced. Under that load most blocks were empty and never executed. Such a block has the
`app_height` of an earlier one, and if that is the earliest or a pruned one, the lookup answered 410 where the archive answers 404. It now compares the block's `app_height` with its parent's.

The test of a follower's follower had also failed once. It passed all 40 runs beside these, and that failure stays untraced.
