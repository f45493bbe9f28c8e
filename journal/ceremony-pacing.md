# Pacing the dealings

## The problem

A doubling from 500 to 1,000 validators adds 58 MB to the chain at share width 1, and 339 MB at width 6. Those bytes travel with the proposals.
The goals are a full p99 of 500 ms, and 2 or 8 minutes.

| 24 machines, width 1, one run each | System data in a block | Full p50 before, during | p99 | Activation |
|---|---|---|---|---|
| bda82fe, without lanes | 1,250 KB | 433, 533 | 1,061 | 59 s |
| 2fa03fa with lanes | 100 KB | 387, 391 | 668 | unfinished after 100 s |
| 240bcec8, limit 450 KB | 180 KB | 381, 412 | 795 | unfinished after 150 s |
| 809b5019, limit 500 KB | 185 KB | 356, 430 | 678 | unfinished after 150 s |

The other steps take about 30 s. That leaves 90 s or 450 s for the dealings, and both need about 400 KB a block. The limit is now 500 KB.
A block that follows one without transactions may still have 1,250 KB, because the 75 MB of `dkg` for 1,000 validators would otherwise take 83 s.

## Small batches bounded the blocks

A proposer also limits system data to what its links carry, by the median spread of the last five bodies, each scaled by at most 4. Most of those bodies are the
batches of the lanes, of about 46 KB at 1,000 transactions a second. So blocks stayed at 185 KB.

My first guess was that steal time had inflated the spreads. Allowing four times the spread changed nothing, and cost a run on 24 machines. The simulator's test had missed
the limit, because its batches were too small to be measured. With transactions of 10 KB it showed blocks of 131 to 196 KB. The limit is now five such bodies, and they have 490 KB.

## Offers grew as blocks shrank

Each dealer's forwarder offered the next proposer its share of a block, rounded up to one fragment. With 49 dealers that is 1.6 MB a view, for any block size.
After 24 blocks a dealer added a second forwarder, and later a third, so small blocks multiplied the offers. Both were found by reading.

Dealers now take turns, so that a proposer gets about two blocks. The timeout covers twice the bytes that are waiting.

| Rejected | Why |
|---|---|
| Only the first few dealers offer | A faulty one then blocks the others until its timeout |
| A smaller window of dealers | It cannot fill the larger blocks of `dkg` |
| Compressed commitments, 43% smaller | Decompression costs 30 times the addition, on every node |

## Half the rate at share width 6

On 39 machines, 150 of 167 dealings took 585 s: 0.5 MB/s of the 1 MB/s that the limit allows. I had no block sizes from that run, so these causes were found by reading, and then shown in the simulator.

- **Offers opened their connections.** A forwarder offers to the proposer of the next view, about 800 ms before its slot. A distant path opens after 950 ms, and cold TCP needs four round trips for 130 KB.
  At width 1, 49 dealers offer one fragment each. At width 6, eight offer four each, and they have consecutive indices, and so one region. Forwarders of fragments now connect four views ahead.
- **System data counted as load.** A source keeps to offers while the blocks are small, and measured whole bodies. So each ceremony moved the transactions into batches: three more trees of stripes
  in each round, whose small spreads then bounded the system data.

| Simulator, 100 validators, 12 blocks | Handshakes that an offer of chunks started | Messages with stripes of batches | System data in a block |
|---|---|---|---|
| Before | 60 | 3,102 | 473 to 491 KB |
| After | 0 | 0 | The same |

The simulator has no slow start, so it shows the mechanisms and not the loss. Two runs with emulated packets were useless, because other work saturated the machine.
On 24 machines both fixes together [doubled the rate](comparison-on-machines.md#the-final-code-on-the-machines).

## Each dealing was stored twice

A node wrote each fragment to a temporary file, beside its block. That was 0.68 of the 0.9 GB for each validator at width 6, and its writeback shared a disk with the log's syncs.
A node now keeps the latest 32 MiB in memory, which is twice the window of dealers, and otherwise reads the fragment's block. So only an exclusion, a late complaint or a replay reads a block again.
With a cache of 0 bytes, `scenarios/changes/under-faults.toml` still met its limits.

## What a ceremony costs inside a round

Beside 500 KB more in each proposal, a node computes for about 4 s at width 1. With 42 nodes on 8 cores, that occupies every core for about 40 rounds, and a p99 allows 4.
The `ceremony` thread has five nice levels, but the harness runs its nodes under `SCHED_BATCH`, where a woken thread waits for the end of a time slice.

| One core with five busy threads, and 15 hops of 1.5 ms. Two noisy runs each | Median wait for all hops |
|---|---|
| Nice 5 | 36, 37 ms |
| Nice 19 | 29, 28 ms |
| `SCHED_IDLE` | 1.2, 1.5 ms |

Commit 96456f0a computes under `SCHED_IDLE` where the process may end that policy, and ends it when the thread starves. It passes the process tests of changes. The next commit reverts it:
it was never measured with validators, and it helps only where many share a machine.

## The doubling after those fixes

One run of e3db3197 at width 1 on 24 machines, whose worst had 32% steal time. The dealings arrived at 0.96 MB/s, which is the limit, and the epoch began after 89 s. It was 107 s before, on other machines.
At that rate, width 6 needs 350 s for its dealings.

| Step | Rounds | Preliminary p50, ms | Full p50, ms | Rounds over 500 ms |
|---|---|---|---|---|
| Before | 60 | 345 | 366 | 1 |
| Approvals, content and the first manifests | 20 | 359 | 381 | 1 |
| Dealings | 115 | 404 | 443 | 18 |
| Attestations and masks | 41 | 393 | 425 | 2 |
| 1,000 validators | 124 | 361 | 388 | 3 |

**The full p99 of 609 ms misses the goal of 500.** The rounds without a ceremony already had 4 of 184 above it, where a p99 allows 3 of 360. The small blocks of the attestations cost 59 ms, which is
CPU time beside the rounds. The dealings cost 77 ms, and most of the tail. A lower rate cannot remove that: 2 minutes need 0.6 MB/s. What remains untried is to send the fragments in the lanes, ahead of the proposal.
