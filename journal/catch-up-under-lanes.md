# Catch-up when the quorum sets the pace

**Problem.** Proposers no longer shrink their blocks for a region that lags. A validator that was far behind received every live block as stripes
with parity, dropped it, and fetched it again. After 20 s of absence at 2.5 MB/s, one on a link of 100 Mbit/s was not ready within 20 s.
All figures are simulated, with four seeds, unless stated.

## Changes

| Change | Cause that it removes | Effect |
|---|---|---|
| A validator that lacks over 4.5 s of blocks asks its senders to pause their stripes | The second copy of each live block | Both restarts at the peak load pass. On a link of five times the load, 21 s became 13. With 200 MB of full blocks, 48 s became 37 |
| It renews that pause, where the first version waited for the next stripe | Each expiry let a burst into the full link, whose losses lowered the rate of stored blocks | With twice the load's rate, the worst lag after 60 s fell from 19 heights to 9 |
| A late answer reopens its request. New heights precede those of a slow answer. The first requests assume the size of the last block | Over TCP with 1% loss, 8 to 15% of the blocks came twice, often from one peer | The mean lag there fell from at worst 43 heights to 30. They were measured only together |
| A request to another region is given up six blocks later | The same peer got the request again, and sent its blocks twice | The worst mean lag of 8 seeds there fell from 45 heights to 24 |
| The repairers of a host fetch a mostly missed batch in turns, and nobody fetches a wholly missed one while saved blocks are missing | After a partition of 2 s, five members requested the same 500 KB from other hosts | At 8 start times, 1.2 to 1.8 copies of the chain entered the host, against 2.5 at the first. With turns from the first message, for wholly missed batches only, it was 1.2 to 3.2 |
| Each final block repays four times its size to the budget for serving blocks | That budget was 25 MB/s at any load | A unit test serves over three times a chain of 60 MB/s. It has not run on real processes |
| Stored blocks within a region have a send window of their own | TCP filled the server's queue | See below |

Keeping the live batches and cuts was rejected: they need memory in proportion to the absence, and still cost their parity.

## Stored blocks and votes

`stored_blocks_fill_the_link_and_not_its_queue` shows the mechanism: with a window that limited nothing, 43 segments were dropped. Counting stored blocks in the window of
the stripes was rejected, since a recipient with a slow link would then hold back the stripes for all others.

The simulator does not show the starvation of the quorum itself. With 43 validators on 30 Mbit/s, of which 14 return after 30 s, its slowest round took 501 ms without the window.
That scenario ran on real processes with lanes, on an otherwise idle machine of 8 cores, alternately and three times each. The second build has the window and the pause.
The emulator reported itself as a bottleneck in all runs, and the hypervisor took 5 to 15% of the CPU time.

| | 240bcec8 | 3affe9b3 |
|---|---|---|
| Slowest round from 20 s on, ms | 779, 700, 705 | 740, 902, 532 |
| Refusals | 130, 107, 96 | 0, 2, 0 |
| Packets dropped by full queues | 861, 742, 1,128 | 29, 111, 55 |
| Catch-up, s | 6.6, 7.8, 8.6 | 10.0, 9.7, 9.9 |

So the lanes alone keep the rounds within 1,500 ms. These changes remove nearly all refusals, and make that catch-up a quarter to a third slower.

## What remains

**A link must carry well over the load.** At 1 MB/s, with a gap of 40 heights and two seeds:

| Link | After 60 s | Without the pause |
|---|---|---|
| 12 Mbit/s | At worst 41 heights behind | 49 |
| 16 Mbit/s | 9, in four seeds | 11 |
| 20 Mbit/s | 6, and not ready | 4 |
| 24 Mbit/s | Ready in one seed | The same |

Stored blocks get about 70% of such a link. After the pause, only a fifth of the stripes arrived in the traced run, so the validator kept fetching every block, about 2 s behind.
Three attempts left all four seeds at 20 Mbit/s unready: a lifetime of 5 s for the rate limit of a slow receiver, no requests for heights whose batches still arrive, and both.

**The pause of a quorum that suddenly needs a lagging region is not shorter:** 64 to 73 s in different builds, against 67 s before. The links would allow about 30 s.
In one trace, 49 MB were missing. Another 20 MB came twice, because a block takes seconds on that link and the first timeouts are shorter. And 14 MB of stripes still arrived a minute
after the pause, from the senders' TCP queues. Avoiding duplicates of every acknowledged request gained 2 to 7 s, but lets a silent peer hold back the lowest height, and was not kept.
Next: let a pause drop the bulk messages that are queued for its peer.

## The memory of a validator that is far behind

It kept six blocks' worth of settled batches, each as stripes and as a payload, for blocks that it then dropped. The two process tests of its memory failed in some runs.

| Rule while far behind | Growth with blocks of 2 MiB, of 30 MB allowed | With 8 MiB, of 101 MB |
|---|---|---|
| None | Up to 45 MB | Up to 132 MB |
| No settled batch is kept, 8 runs | 6 to 28 | 11 to 71 |
| And no payload is restored, 12 runs | 5 to 12 | 6 to 15 |
