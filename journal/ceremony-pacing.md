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
