# Two restores in turn forked the chain

**Found by** an independent test of restores, by a model. With four correct validators, partitions and crashes, two restores that were each
awaited until `"voting": true` gave two saved blocks at one height.

**Cause.** The second restart path trusted any log that looked whole, and recorded nothing. The argument for the floor P+3 lets such a
validator count among the f for three more views, and the models did so too. But no status field showed that, and the manual named `voting`.
The models checked a rule that no operator could follow.

**Fix.**

- A resumed validator records the floor P+3 once its root has reached it. `vote_log` shows `confirmed` only after that sync, on either
  path, and once the blocks are stored. Every start begins unconfirmed, so a crash cannot end the fault early.
- Each segment header holds the inode number and birth time of its own file. A copy takes only the first path, so any number of copies
  costs at worst a halt. Each start begins a new segment, because `cp` over an existing file keeps both values.
- `mark-restored` makes a rolled-back log a copy. `mark-current` undoes either, for a move, and refuses a log that is known to lack a vote.
  A copy is not *lost*: it keeps checking its peers' evidence, which `mark-current` then respects.

**Rejected.**

| Option | Why not |
|---|---|
| Sync the learned proofs before resuming | It stops this schedule, but not one in which the validator learns nothing |
| Keep `voting` false meanwhile | Readiness, the handover and the alerts need to know whether it votes |
| A marker file beside the log | It cannot change atomically with a new segment |
| The change time or the device number | `chown` changes one, and a reboot can change the other. Either would halt a chain after a power cut |
| Record the floor at the proof of P+3, as the first path does | All validators would withhold the commit vote of that view |

**Tests.** The weakenings `confirm-on-resume` and `resume-copy` are the old rule: the chain and window models find the fork in them, and
`crash_after_resuming_breaks_p1_only_if_the_next_restore_may_begin` replays it. `restores_in_turn_continue_the_original_chain_once_the_partition_heals`
runs in the simulator, `restores.rs` on processes, and `copies.rs` on files.

**Cost.** A segment of about 12 KB and four syncs at each start, and one sync when a resumed log is confirmed. A backup cannot end a halt,
even if it happens to be current, without `mark-current`. A rollback, and a used log of an earlier release, are not recognized: they rely on
`mark-restored`, or on waiting for `confirmed`.
