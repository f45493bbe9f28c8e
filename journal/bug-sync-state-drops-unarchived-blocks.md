# `sync-state` skipped blocks that no archive held

**Found by** an independent test, by a model. With both archives down, each of four validators in turn got an empty disk and ran `sync-state`, which exited with 0. A block with a `saved` proof was then on no node.

**Cause.** The command had its own copy of the retention rules. It asked the archives only about the blocks that it would delete, and not about those that it skipped.

**Fix.** The pruner and the command call `Rules::find_first_retained_height`. A directory that already has such a gap casts no store vote, and `sync-state` fills it. See [the design](one-retention-rule.md).

**Tests.** `validator_neither_skips_nor_votes_without_blocks_that_no_archive_holds`, `pruned_heights_return_only_once_all_their_blocks_are_durable`, and `check_archived_blocks` in `history/`.

Two existing tests ran the command on a validator whose archive was down or not listed, and expected a skip. Their archive now runs and is listed. In the first, a proxy hides its old ceremony, so a pruned validator still has to supply that.

**Cost.** With an archive down or none listed, a validator copies the whole history, or fails if no source has it. It copies an eighth more than before. A pruned validator's first start with this release casts no store vote until its archives answer.
The data directory gains an empty file.
