# Order at every hop

**A gap ends a stream, an offer or a lane, and the next one starts at the oldest pending transaction.** Comments with `ORDER:` in `crates/protocol/src/data` mark the lines that keep this.

## The problem

Three scripts on real processes reordered a client's transactions: [a region's outage](bug-region-cut-reorders-transactions.md), [empty blocks](bug-application-stall-reorders.md)
and [a second address](bug-resend-from-second-address-reorders.md). In the first two, a validator dropped an old batch and moved `first_open` past it. An earlier fix had only delayed that drop during halts.

## Options for an old batch

| Option | Why not, or why |
|---|---|
| Count only blocks that could take transactions | Leaves the partition |
| The source discards its lane, its queue and its streams | Each proposer has its own timer, and would still skip the gap. The entry validators would wait 1.5 to 4.5 s, and avoid a working source for a minute |
| Nobody drops an open batch | A lane whose batch nobody received stays blocked until its transactions expire, up to 125 s |
| **Others drop the batch and keep the gap. The source takes its open entries back, and publishes them again** | Chosen. No stream ends, nothing is lost, and the header's `first_open` already tells the others. So the wire format is unchanged |

The first three were rejected by reading, and not built.

## The same mistake elsewhere

All were found by reading, and only the first has its own test.

- A late block of a long slot skipped a transaction whose expiry was too distant for it: [bug-late-block-reorders-long-expiry.md](bug-late-block-reorders-long-expiry.md).
  A lagging source with a slow clock dropped such a one and continued, and a validator with one settled it.
- A source that was far behind did not restore its own batches, so a switch to offers omitted them.
- A restarted source could take the batches of its earlier process for its own: it offered them with gaps, and dropped their duplicates.
- A validator that lost the role of a source while it offered kept that mode, so its later offers lacked the open batches.

## Wrong guesses

`sources_that_flood_their_lanes_cost_few_slots` began to refuse 4 to 14%. The guess was the new treatment of a source's foreign batches, and no variant of that helped.
The cause was the [bound on acknowledgements](bug-forged-shard-acknowledgements.md).

## Cost

`tiercert-sim compare` has the same figures as at 68e0e4c2 in 29 of 30 cases: see [lane-memory.md](lane-memory.md#cost). After 30 s without inclusion, up to three blocks of batches are sent again.
A stream follows the pool, so after a change of the source a light client waits for the backlog of the others at its validator. In a mixed cluster, sources and proposers of 0.5.0 still reorder.
