# Batches are written to the log ahead of their block

**Problem.** At 25,000 transactions a second, the sync of the prepare vote took [40 ms of the critical path](where-the-time-goes.md), and that of the commit vote 4.
The whole body of 3.3 MB was written only then, by 41 validators on one disk at once. Its bytes had been in memory for up to 500 ms.

## What the vote needs

| Durable before the prepare vote leaves | Why |
|---|---|
| The vote | Otherwise a restarted validator could prepare a second block in that view |
| The proofs that allowed it | After a power cut of all, they may be the only way into the view |
| The block | A prepared view need never be skipped, so later blocks may have to extend it. If all validators lose power, only the disks of its voters have it |

The bytes must be *durable* at the vote, but need not be *written* then.

## Options

| Option | Result |
|---|---|
| Sync the body only before the commit vote | Not built. A power cut of all between the votes leaves a prepared block that nobody holds, so it weakens a promise |
| Guess the block, and write it in place in format 2 | Not built. The lanes take turns to go first, and a cut skips duplicates, so the offsets are unknown before the proposal |
| A file of batches beside the log | Not built. The vote needs two syncs, and a final block must be written again, or the pruner and the scrub must know that file |
| A protocol record for batches, which the block's cut names | Not built. The log would depend on the lanes, and on the claim that a cut equals a body |
| **Fragments in the same segment, matched by their memory** | Chosen |

A body already shares the buffers of its batches. So the writer keeps each buffer that it has written, and a part of a body that lies in one is the same bytes. It needs no hash and no
knowledge of cuts. The block's frame is then a list of ranges, with the checksum of each fragment. Since those are earlier frames of its own segment, the rules for a torn tail, for pruning and for a
missing segment stay as they were. The protocol's state machine has no new output, so every simulated run is unchanged.

## Result

102 validators on one machine and one disk, with injected delays, 25,000 transactions a second, 16 rounds, alternating. Other work kept the load average between 200 and 400, and highest in the last pair.

| ms | Whole blocks | Written ahead |
|---|---|---|
| From the proposal to the prepare vote: the difference of the two medians | 44, 33, 83 | **12, 10, 37** |
| Prepare quorum, p50 | 286, 283, 355 | 257, 265, 337 |
| Full certificate, p50 | 452, 465, 591 | 433, 443, 611 |
| Mean sync | 10.4, 10.0, 24.5 | 6.8, 7.8, 14.2 |
| CPU time for a validator and block | 40.4, 38.7, 57.7 | 42.7, 46.0, 60.9 |
| The `log` thread's share of that, in one profile each | 3.5% | 5.3% |

## Costs

- **Log format 3.** Every earlier directory opens. After its first new record, release 0.5.0 refuses it, so an upgraded validator cannot go back.
- About seven more writes for a block, and 2% more CPU time.
- A batch that no block takes stays in its segment. Those fill at most a quarter of one, which also bounds what a faulty source can add.
- Near the end of a segment nothing is written ahead, since a block uses no fragment of an earlier one. That is about two blocks in twenty, at different heights on each validator.
- The lanes take a disk's rate from the syncs of blocks, which now hide part of it. A limit of a quarter of the time [was not enough](bug-write-ahead-defeats-disk-pace.md), so a disk below 20 MB a second gets no write ahead.

`crates/storage/tests/log/fragments.rs` has the tests for torn sectors, power cuts, flipped bits and pruning, and `releases.rs` opens a directory of 0.5.0.
