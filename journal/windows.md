# Windows that cannot trap the chain

**Problem.** Votes, shares and certificates more than 32 heights above the tip were dropped. Views do not wait for commits, so 32 blocks can be
prepared without a commit quorum: one Byzantine validator with 25 s of one crash did it, and so did slow disks alone. The next commit quorum
could then form only at heights whose votes everyone dropped, and restarting all validators did not help. 100,000 simulator seeds had missed it,
because no outage outlasted the window.

**Decision.** Each bound was checked for the same trap: can the chain need what the bound drops?

| Bound | Before | Now |
|---|---|---|
| Heights | Up to 32 above the tip | Also within 4 of the top. A commit quorum forms there after any gap, and rule 5 certifies the ancestors from the bottom, 32 at a time |
| Proofs | At most 4,096, then only those of new views | No cap. A proposal needs the skip proof of every view since its parent, so a dropped one could leave no block valid |
| Pending blocks | Any size | Empty beyond a depth of 8, and voters refuse non-empty ones beyond 16 |
| Parents | Fetched on a proposal's word, with which one faulty proposer pinned 237 MB in three turns | Only proven blocks are fetched and kept |

**Why not less.** A larger window only lengthens the outage that traps the chain. Stopping proposals at some depth is a trap too: if more
than f validators voted to skip each pending view, only a new descendant can finalize those blocks. Empty blocks keep that possible. The voters'
limit is twice the proposers', so a voter whose root lags still prepares a correct proposer's block.

**Wrong guess.** The depth first counted only heights. But a block with a prepare vote stays in the tree after its view is skipped, so while nothing
became final a faulty proposer added a full block in each of its turns: 25 MB in a simulated hour with blocks of 256 KiB. Counting the views beyond one cycle of
proposers was not enough either: f proposers could pin f full blocks, 666 MiB at 1,000 validators. At most 16 views are now uncounted, so a
validator votes for at most 32 non-empty blocks above its root. After a longer run of failed views, a correct proposer's empty block becomes final
and moves the root, and the next one carries transactions again.

A limit on the held bytes would trap the chain: faulty proposers can fill only the voters' trees, and a correct proposer would then keep proposing
blocks that they refuse. Dropping the blocks of skipped views is unsafe for progress too, since one may have a prepare proof that only its voters can serve.

**Cost.** While nothing becomes final, memory grows by a proof and at most an empty block for each view. Each takes t votes, so faulty validators
cannot speed that up.

The tests are `outages.rs` and `pending_depth.rs` in `crates/sim/tests/simulator`.
