# The path of a block on an ordinary network

**Problem.** With MTU 1,500, cubic and 0.1% loss, 1,000 validators had a full p99 of 1,548 ms, against 374 ms at an MTU of 60,000. Nearly empty
blocks were fast at both, so the cause was the body: a new TCP connection carries 14 KB in its first round trip, and a lost packet costs another.
This supersedes `dissemination.md`. `block-relays.md` has the later changes to the tree and the repair.

All figures are full p50 / p99 in ms, with 1,000 validators on 24 machines of 8 cores, share width 6, and 0.1% loss between regions. Each is one
run of 40 to 180 rounds, so a p99 is the slowest or second slowest round. Runs of one build differ by about 5 ms in the median.

## TCP or datagrams

Both carry the same erasure-coded stripes, each to another relay, with one repair in each region. Same build, one after the other:

| Long hop | 1,000 transactions a second | 3,000 a second |
|---|---|---|
| TCP, 24 connections to a region; stripes of 8 KB, and of 25 KB in the second column | 368 / 599; transaction p99 2,375 | 625 / 1,846; 4% refused |
| Paced QUIC datagrams with parity for each message (`datagrams.md`) | 365 / 398; transaction p99 1,001 | 402 / 419 |

TCP matches the median while a stripe fits the first window. I did not trace its tail. Transactions and shares have no parity over TCP, and the
transit connections are old, so their windows have shrunk. At 3,000 a second it would need about 60 relays in each region, and a small set does not
have that many validators. **Datagrams are the default.** `TIERCERT_DISABLE_DATAGRAMS=1` with `stripe_bytes = 8192` is the TCP design.

## Steps

| Build | 1,000 a second | 3,000 a second | 10,000 a second |
|---|---|---|---|
| The first release | 659 / 1,548 | 826 / 2,578 (BBR, no loss) | 99% not completed (BBR, 0.5% loss) |
| Coded stripes of 48 KiB, cells, shortest paths, datagrams | 383 / 534 | 409 / 605 | Collapse: 23 of 60 rounds timed out |
| Stripes of 16 KiB; only one relay of a cell pulls; a second version of the pacer | 376 / 461 | | 587 / 1,349 |
| An idle sender forgets congestion | 374 / 387 | 402 / 435 | 571 / 1,110 |
| 16 data stripes, 24 mergers, cheaper Lagrange coefficients, a stricter failure detector | 365 / 398 | 402 / 419 | 512 / 662 |

Changes in one row were not timed alone.

- **Shortest paths.** With one-way delays of 20, 80 and 150 ms, the way through the first region takes 100 ms. Votes already took it. Shares did not,
  so the full certificate had a floor of 350 ms. In the simulator it now takes 336 to 343 ms. Stripes were flooded through every region, which
  would have sent each parity byte twice more over the proposer's and the relays' links. Probes now tell the proposer the route.
- **Cells.** Shards of 30 straddle hosts of 42 validators, so on paper each host would have sent 13 copies of a block through its link. Cells follow the hosts.
- **The code.** `reed-solomon-simd` builds a table of 8 MiB on first use, in each of 1,000 processes and on a proposer's critical path. With at most 24
  stripes, a matrix code over GF(2^8) suffices. A list of hashes takes the place of a Merkle tree, so a repairer checks a restored stripe
  without encoding again.

## What went wrong

- **Pulls caused the collapse at peak load.** When stripes were only slow, all 41 members of a cell asked their first relay, which noted them as waiters
  and then served what they were receiving anyway: 41 to 52 times the block from one validator. A stripe that comes along its tree now cancels its
  waiters, and only a relay with waiters asks further.
- **2 to 3% of rounds were 80 to 200 ms late.** I blamed cold connections of proposers that the report had just restored, and fixed that without effect.
  The logs showed that each such proposer had lowered its pacing rate minutes before, while 42 validators started on one host, to as little as 155 KB/s.
  A validator without a role sends no datagrams, so nothing corrected it.
- **`individual` mode halted.** The first heights are slow, because keys are decoded. Late mergers were then suspected, a suspect's shares were verified again
  at 5 ms each, shares were hedged for 10 heights to checkers with cold keys, and the hedge interval never grew, because a latency far beyond it
  was taken for the wait for a hedge. The contention signal had hidden that last fault. Lateness and distrust are now separate, shares are hedged for 3
  heights with a backoff, and the interval grows. The next run had 408 / 445.

## Where the time goes

Medians of the critical path with the proposer in the second region, from temporary log lines at 12 mergers, which themselves cost about 10 ms:

| Event | ms after the slot | Network alone |
|---|---|---|
| The last stripe is at the far region's relay | 107 | 100 |
| Its first shard has sent its prepare votes | 128 | 100 |
| Prepared, at the proposer's aggregator | 230 | 200 |
| Its first shard has sent its commit votes | 246 | 200 |
| Preliminary, at the far region's aggregator | 353 | 300 |
| Partial sums complete | 373 | 300 |

The long hops add 2 to 7 ms each. The rest is three bursts of 16 to 21 ms, in which all 42 validators of a host hash, pair or sync at once on 8 cores.
