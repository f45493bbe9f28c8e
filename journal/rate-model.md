# Block size, admission and forwarding from measurements

## Problem

0.2.0 refused loads that fit, and overload still cost finality outside the tuned cases. Late small blocks of faulty proposers shrank all blocks.
All of a region's transactions passed an aggregator. Blocks of 3-byte transactions filled the transaction index.

Figures are simulated, the worst of 1 to 4 seeds, unless marked. The block relays and the failover changed at the same time, so only the middle
column is this design's own gain. It is an early version, on the old relays and failover.

| Case | 0.2.0 | This design alone | With all changes |
|---|---|---|---|
| Batch of 5,000, refused | 3,827 | 0 | 0 |
| 15,000 a second from the start, refused | 2,565 | 0 | 0 |
| Light sender with a lifetime of 5 s, refused | 287 of about 300 | 0 | 0 |
| Late small blocks, refused | 57% | 1% | 2% |
| Light sender behind a heavy one, p99 | 4.3 s | 1.8 s | 1.8 s |
| 12 random networks, slowest round | 4,750 ms | 898 ms | 884 ms |
| All aggregators withhold, transaction p99 | 4.8 s | 2.5 s | 1.4 s (only correct entry validators) |
| 300 validators at 1,000 a second: transaction messages for a block; bytes of the busiest sender | 1,064; 26 KB | | 579; 12 KB |

## Block size

| Tried | Result |
|---|---|
| Fill the view up to 95% of the slot. Mean of the samples above half of the best | Rounds of 2.4 to 3.9 s under overload. A quorum is reached while the links still carry the rest |
| The same, with half a slot for the transfer, and each block's first stripe as its delay | Up to 4.6 s. Samples vary twofold, and dropping the low ones biases the mean |
| Harmonic mean weighted by the square of the size | 0.4 to 0.9 s. Kept |
| Drop the samples that a later one exceeds 8 times | Late small blocks: 11% refused to 6% |
| Leave the initial limit after one slow sample | With slow relays a 5 KB block lowered the limit to 8 KB, and 86 transactions of a light load were refused. The floor now falls by a third for each late view |
| The transfer may take 60% or 65% of a slot | With one slow region: 1,170 ms; 1,578 ms |

A limit for each region, so that a slow one keeps up, came later (`slow-links.md`). Its proposers stop yielding samples once they are behind, and a region's own
report of its rate would let two faulty aggregators throttle the chain. With one region at 10 Mbit/s among others at 100, rounds stay under 1.2 s if
every quorum needs it. Otherwise they reach 4.5 s, and transactions expire.

## Admission

A prior of 16 KB in each validator's part of the blocks made the sum of all windows grow with n. It now applies only to an idle chain.

Accepting 1.3 MB at once conflicts with a burst at every validator, because none can tell the two apart before the next block. In
`overload-burst.toml` (real processes on a busy machine, for steering only), 13 validators accept 6.7 MB in 0.6 s and drain 0.75 MB/s, so
3 to 57 transactions pass the client's deadline of 10 s. The size in a block's first stripe gives the earliest feedback, and is used. Claiming no unused
space after a half-full block showed no gain, and was dropped.

## Forwarding

The combiners are the forwarders: every validator is connected to them, and judges them in every block. Mergers would have added a hop or a
connection for each validator. Timeouts run on a clock that stops while a block is overdue. With hosts 2 to 5 times slower, a transaction is
sent 1.93 to 2.02 times, for two hops.

A forwarder whose clock was 1 s behind delayed transactions to 1.8 s. It now takes the slots' phase from the arrival of stripes, which gives 1.3 s.
The rest is its own skipped view: the p99 is 1,213 ms with 16 validators, 1,204 with 31 and 1,161 with 48.

## Transaction index

The limit is a rate, 64 transactions for each millisecond of the interval, because a limit that follows `max_block_bytes` would grow with it.
It applies only to prepare votes, so older blocks still open and sync.
