# One cost for the memory of batches, and room for every cut

**Sources, proposers and voters count batches with one function, and a voter always admits what the current cut names.** The code is `crates/protocol/src/data/lanes/store/memory.rs`.

## The problem

Sources counted open batches in block bytes, and voters in memory, which for a payload of 8 bytes is five times as much. Each voter then held another subset, and refused what a cut named.
Only a final block frees batches, so [finality stopped](bug-small-transactions-halt-capped-chain.md). A faulty source reached the same state [through the limit on their number](bug-refused-batch-halts-finality.md).

## The cost of a batch

| A block's worth of batches may take | Result |
|---|---|
| `max_block_bytes` of memory | Not built. Only 0.6 blocks of 8-byte payloads could be open, and 2.3 of ordinary ones at the defaults |
| Whatever a full block takes | Not built again: [it had exceeded the simulator's bound on memory](lanes-under-overload.md) |
| Four times `max_block_bytes`, and at most 4 MiB more | Seed 83605914, and 1 of 550 seeds of `--traffic` (259), exceeded that bound by under 1% |
| **Twice, and at most 4 MiB more** | Chosen. Both seeds pass. At the defaults it never binds |

A voter also gave each possible source a fixed part, which was below what a busy source may send beside a faulty one. It now uses the sources' rule with twice their limits.

## The reserve

Keeping every batch that any cut names is unbounded: 256 batches of 2 MiB in each view, also for future views. So only the cut of the current view is admitted without room, and
above 12 blocks other batches are evicted for it. A proposer names at most 6 blocks, which always fit. It applies that limit after the turns, which could otherwise lack the same lanes in every block; no test showed that. An evicted batch is a [gap](lane-order.md).

A batch costs only its size until it is restored, and then up to 7.7 times as much memory. So one pass restores at most an eighth of the limit, and then evicts.

The floor of 256 KB for open batches is gone. No valid `max_block_bytes` had reached it.

## Cost

`tiercert-sim compare`, at 68e0e4c2 and with the fixes of order, memory and acknowledgements: 29 of 30 rows are identical. `traffic-largest-overload` refuses 31.0% instead of 29.5%,
and its transactions take 3,325 / 4,650 ms instead of 3,501 / 4,908.

Open batches take at most 12 blocks: 144 MiB at the default size, and 240 MiB at the largest. Before, the nominal bound was 96 and 192 MiB, which incomplete batches could exceed.
Payloads of 8 bytes leave 1.2 blocks open. On fast links they still fill over three quarters of blocks of 128 KiB. On distant links that was not measured.
