# Two restored validators voted to skip and to commit one view

**Found by** an independent test of earlier known bugs, by a model. The second restore began after the first validator showed `"voting": true`,
while finality was stalled. The view then had a skip proof and a committed block.

**Cause, fix and cost** are those of [the fork](bug-sequential-restores-fork.md) that extends it. In this schedule the first validator learns no
proof on resuming, so syncing such proofs would not have helped.

**Tests.** `restore_after_a_resumed_log_prepares_two_blocks` and `resumed_log_is_unconfirmed_across_restarts_until_three_views_are_final`.
