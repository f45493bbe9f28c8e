# One rule for pruning and skipping

**Problem.** `sync-state` had its own copy of the retention rules, without that of the archives, and [lost saved blocks](bug-sync-state-drops-unarchived-blocks.md). It also [stored a checkpoint](bug-false-checkpoint-denies-share-for-good.md)
that nothing verified. Directories with either exist. The options were compared on paper.

Both callers now pass their bounds to `Rules::find_first_retained_height`. A rule that fails keeps every block, which turns each refusal of the command into "copy more".

| While the archives do not answer | Result |
|---|---|
| Start at the lowest block that a source offers | Nothing is lost only if the sources are honest and complete. One that 0.5.0 has filled is neither |
| Always fail | A chain that has never pruned could not replace a disk with this command |
| **Copy from height 1, and fail if no source has it** | The operator can list only the archive that runs |

A follower without keys or `archives` still skips. It casts no store vote, and a wallet's follower should not need the whole history. But a validator may start on its directory, so the next part is needed for good, and not only for the upgrade.

| A directory with a gap | Result |
|---|---|
| No store vote whenever the archives lack the gap | Every refill or outage of an archive would stop the saved level |
| Fill the gap in the running node | A validator without `archives`, or one that is upgraded during a refill, would fill its disk with the whole history unasked |
| **Ask the archives once, record that in a file, and let `sync-state` fill the gap** | One more condition at the first start. The filling appends the old blocks first and lowers the earliest height last, so an interruption leaves no damage |

The file first held the confirmed height. That took a sync in each step of the pruner, and a full disk would have stopped the pruning that frees it. The empty file misses one case: a downgrade to 0.5.0 that runs `sync-state` on the same directory.

| The checkpoint of the present epoch | Result |
|---|---|
| Only bound its height | A liar still hides a change that has started |
| Replay the epoch | It can last years |
| Replay from each source's checkpoint, and compare | It needs the blocks before the command has chosen the first one |
| **Take it from the archives, which must agree except for the height, and use the lowest** | The node trusts them with its history already. If one is correct, so is the result, since a replay ignores approvals that it has |

Once the epoch has ended, a replay verifies the checkpoint, and discards a false one. So no source can cost a validator its share.

**After `retain_blocks` is raised,** no validator has that many blocks, and the command failed at height 1. A node with `archives` gets them there. A follower without them takes eight ninths of what its sources offer,
which is the margin of the ordinary case. `follower_starts_from_a_validator_after_the_retention_is_raised` shows it.

## What a tester, a model, found in the first version

| Defect | Fix, and its test |
|---|---|
| The archives read only the blocks that a node deletes, which on an empty disk is none. Four replaced disks lost a block that the archive had lost unnoticed | They also read the skipped blocks that another source still has. With only archives as sources that is the whole history, at the speed of their disks. `sync_state_copies_a_block_whose_damage_the_archive_has_not_noticed` |
| With one of two archives down, each upgraded validator stopped its store votes, and one crash then stopped the saved level | The archives that answer permit the votes. Only two create the file. `unconfirmed_gap_permits_store_votes_while_one_of_two_archives_is_down` |
| A failed run left `gap.confirmed`, which then covered a follower's skip | Such a skip deletes the file first. `validator_neither_skips_nor_votes_without_blocks_that_no_archive_holds` |
| Beside a kept application, the command skipped the blocks of its older snapshots, so a rollback stalled the node | It keeps those from the oldest snapshot on, since only Commit reports `retain_height`. `sync_state_keeps_the_blocks_of_the_oldest_snapshot_of_a_kept_application` |
| An archive's check stopped at the first damaged block, so a lost segment was repaired at one block in 2 s | It reads on, and reports all that it finds |

**A wrong guess.** The first test of a validator with a gap stopped one other validator, and expected no saved block. Two store votes of four suffice.
