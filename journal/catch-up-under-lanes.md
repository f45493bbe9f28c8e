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

## The end of the pause

**Problem.** At 1 MB/s, the only validator of a region returned, reached a lag of 4 to 5 heights, and stayed there unready, on links of 16, 20 and 24 Mbit/s.
One that had never left stayed ready on 16 Mbit/s, and not on 14: the stripes take about 1.6 times the load with their parity and headers, in bursts.

**Cause.** The pause ended with four blocks missing. For seconds the link then carried those, the blocks of the last paused batches, and the stripes: 2.9 times the load.
The loss suspended UDP, and TCP had a window of a few segments. Stripes came late, so their blocks were fetched too, and that sustained the loss. No second pause began, since fewer than ten blocks were missing.

Three earlier attempts had failed: a lifetime of 5 s for the rate limit of a slow receiver, no requests for heights whose batches still arrive, and both.
The rows below are cumulative, with a gap of 20 heights. Prototypes produced the first five.

| Step | Result |
|---|---|
| Never end the pause | Ready at times on 20 Mbit/s, but the validator then missed its slots as a proposer. Rejected |
| End it only when no block is missing | That happened late or never. Unready on 16, 20 and 24 Mbit/s |
| End it then, or 1.5 to 2 s after the fourth last block | Alone, unready on 17 and 20 Mbit/s |
| One request at a time afterwards | Ready on 18 and 20 Mbit/s in 6 of 6 seeds, and on 16 in at most half |
| On a path with stored blocks, repeat a bulk batch for 3 s, and suspend UDP after 10 lossy samples instead of 4 | 6 of 6 on 16 Mbit/s. With four requests, this failed on 16 and 18 |
| No request for a height whose stripes arrive, and another pause if the lag lasts 7.5 s | 38 of 40 ready on 16 Mbit/s after 31 s. The test's seed 2 was ready a second too late |
| No repair of batches for 3 s, while the chain advances | 39 of 40, and the test passes. Those repairs duplicated the stored blocks |

Restoring batches while far behind, and a wait of 2 s for a cut, changed nothing. `returning_validator_stays_ready_on_a_link_of_twice_the_load` is the test.
It is at the limit of the link, so about one seed in 20 needs a second attempt: the final code has 38 of 40.

## The rate of stored blocks

Headers leave 92% of a link, and parity left 80%. On 12 Mbit/s that is 1.19 MB/s, of which the catch-up got 1.06. The lag is the mean from 50 to 70 s after a gap of 40 heights.

| Change | Lag on 12 Mbit/s, median and worst | Pause of the quorum, s |
|---|---|---|
| None | 38, 50 | 62, 65 |
| A saturated path sends parity only for lost fragments | 34, 35 | 60, 61 |
| With it: loss cuts the rate to its delivered part, by 15 to 30% instead of always 30% | 27, 31 | 68, 69, together with a first repetition without a spare fragment |
| With it: a pause drops the bulk messages that wait for TCP | 27, 35 | 74, 77 without the deferred parity |
| With it: on a slow link, new heights precede those of an acknowledged request | No block came twice | 61, 62 |
| All | 13, 16 at the end | 55, 57 |
| All, and parity returns once the rate is four times that of the last congestion | 17, 17 at the end | 55, 59 |

The pauses have three to six seeds, and vary by 10 s between them. No single change shortens them, since duplicates take what it frees. A slower growth of the rate, and doubled timeouts, added nothing.
Without the last row, one second of loss on a fast link deferred the parity for good, and `second_of_total_loss_delays_a_catch_up_by_seconds` took up to 13 s instead of 9.
The first version of `returning_validator_gains_on_a_link_of_1_5_times_the_load` ran with the deferred parity alone, and missed its 30 heights with 33.

## What remains

**The pause of a quorum that suddenly needs a lagging region** is 55 s. The 49 MB that each validator lacks take 43 s on 10 Mbit/s with their headers. The rest is probably
duplicates, since an answer cannot be cancelled, and the wait for the third of four validators. A shorter pause needs a faster link or a cap on the chain.

**Between 1.3 and 2 times the load** a validator alternates between pauses and resumptions, about 6 heights behind on 14 Mbit/s. It would need stripes without parity.

**A slow region of four validators** relays each stripe three times, and serves the history from the same uplinks. On 24 Mbit/s, one that returned was ready in 47% of the seconds 18 to 32 before
these changes, and in 49 to 73% with their intermediate versions, in 10 to 16 seeds. On 32 Mbit/s it is ready after 8 s, against 6 s before.

**With UDP blocked** nothing has changed. Those tests need more than four TCP connections [carry](bug-region-never-catches-up-over-tcp.md).

None of this has run on real processes with limited links.

## The memory of a validator that is far behind

It kept six blocks' worth of settled batches, each as stripes and as a payload, for blocks that it then dropped. The two process tests of its memory failed in some runs.

| Rule while far behind | Growth with blocks of 2 MiB, of 30 MB allowed | With 8 MiB, of 101 MB |
|---|---|---|
| None | Up to 45 MB | Up to 132 MB |
| No settled batch is kept, 8 runs | 6 to 28 | 11 to 71 |
| And no payload is restored, 12 runs | 5 to 12 | 6 to 15 |
