# Pacing the dealings

## The problem

A doubling from 500 to 1,000 validators adds 58 MB to the chain at share width 1, and 339 MB at width 6. Those bytes travel with the proposals.
The goals are a full p99 of 500 ms, and 2 or 8 minutes.

| 24 machines, width 1, one run each | System data in a block | Full p50 before, during | p99 | Activation |
|---|---|---|---|---|
| bda82fe, without lanes | 1,250 KB | 433, 533 | 1,061 | 59 s |
| 2fa03fa with lanes | 100 KB | 387, 391 | 668 | unfinished after 100 s |

The other steps take about 30 s. That leaves 90 s or 450 s for the dealings, and both need about 400 KB a block. The limit is now 450 KB.
A block that follows one without transactions may still have 1,250 KB, because the 75 MB of `dkg` for 1,000 validators would otherwise take 83 s.

## Offers grew as blocks shrank

Each dealer's forwarder offered the next proposer its share of a block, rounded up to one fragment. With 49 dealers that is 1.6 MB a view, for any block size.
After 24 blocks a dealer added a second forwarder, and later a third, so small blocks multiplied the offers. Both were found by reading.

Dealers now take turns, so that a proposer gets about one and a half blocks. The timeout covers twice the bytes that are waiting.

| Rejected | Why |
|---|---|
| Only the first few dealers offer | A faulty one then blocks the others until its timeout |
| A smaller window of dealers | It cannot fill the larger blocks of `dkg` |
| Compressed commitments, 43% smaller | Decompression costs 30 times the addition, on every node |
