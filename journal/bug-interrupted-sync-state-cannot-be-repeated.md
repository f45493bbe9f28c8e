# An interrupted `sync-state` could not be repeated without `archives`

**Found by** an independent test, by a model. A new follower's first run was killed, and the chain outgrew the copied part. Every repetition failed with "the configuration lists no `archives`".

**Cause.** The first height moved with the tip. The command then refused to prune the partial copy, and never tried to continue it.

**Fix.** Under [the shared rules](one-retention-rule.md), a rule that fails keeps every block. So the copy continues at the stored height, and fails only if no source has the next block.

**Test.** `validator_neither_skips_nor_votes_without_blocks_that_no_archive_holds` repeats the command on such a follower.

**Cost.** The follower also copies the blocks since the interruption.
