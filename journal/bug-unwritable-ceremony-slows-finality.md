# A change that more than f voters could not store cut the block rate to a fifth

**Found by** an independent test, by a model. With two full disks of four and a ready change, 11 or 12 blocks became final in 60 slots.

**Cause.** A validator that knew the next epoch proposed only last blocks. The others deferred each until its view timed out. Any cause that keeps the `ceremony` thread behind acts alike.

**Fix.** After a last block that it has voted for, a validator proposes regular blocks for 1, 4, 16 and then 48 heights, plus up to half as many. That matters only if the last block fails, since its children are closing blocks. No rule of validity changes.

| Option | Why not |
|---|---|
| Ignore a failed write of the checkpoint | It replaces the blocks after pruning, and that covers only one cause. The next set would also begin with shares that are on no disk |
| Attempts at fixed heights after the ready one | A large set whose threads all finish late would wait for the next such height, without any failure |
| A backoff after any skipped view | Faulty proposers could postpone the handover for good |
| A fixed period | The rotation could give every attempt to one faulty proposer. So a hash adds jitter, and a last block within the backoff does not count |

With the same two full disks, 55 blocks became final in 60 slots, and none of 60 submissions was refused.

**Cost.** After the disks are repaired, the handover waits for up to 71 blocks. Until then, each attempt costs one view's timeout. A proposer of release 0.5.0 still tries in every turn.

**Test.** `change_that_too_few_voters_know_leaves_the_block_rate`.
