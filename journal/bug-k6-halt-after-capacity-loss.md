# Rounds timed out after a loss of capacity

**Found by** the project's own scenarios, and shown on real processes by an independent test of the project's history, by a model.

**Symptom.** Overloaded links drop from 40 to 4 Mbit/s, and 15 to 18 of 80 rounds time out.

**Cause.** A block that never completes yields its sample two views later, and the mean then only halves with each block. A simulated trace showed blocks of
542, 557, 274, 264, 152 and 116 KB on links that carry 50 KB in a view. Each queued behind the earlier ones, with its repairs and the offers for the next.

**Fix.** While a stalled view is above the root, blocks and offers have a sixteenth of the limit. If such a block is late too, the earlier samples are dropped.
Faulty proposers can stall their own blocks, so this applies in at most 6 of 48 views. With 6 of 128, a second loss after a minute caused rounds of up to 13.5 s, against 5.6 s, in 4 seeds.

| Slowest simulated round | Median | Worst | Seeds |
|---|---|---|---|
| Before | 17.1 s | 17.1 s | 4 |
| An eighth of the limit after a stall | 9.5 s | 13.8 s | 4 |
| Also dropping the samples | 6.2 s | 8.8 s | 4 |
| Also limiting the offers | 4.1 s | 8.7 s | 4 |
| As committed | 3.3 s | 6.6 s | 24 |

On real processes no round timed out, and the slowest took 3.3 s, in one run.

**What failed.** Counting every skipped view as a stall raised the transaction p99 from 1.2 to 2.0 s when a quarter of the validators is killed at the peak load.
Counting only views with a stripe missed the proposers whose own link was too full to get one.

**Tests.** `slow_links::overloaded_links_that_lose_nine_tenths_of_their_rate_time_out_no_round` and `slow_links::second_loss_of_capacity_after_a_minute_times_out_no_round`.

**Cost.** About two small blocks after a stall that had another cause, once in 48 views.

## An earlier stall disabled that fix

**Found by** a run of its test on 48 seeds, by a model. A round took 10.3 s.

**Cause.** Any stall, such as one at the start of the overload, used up the only period of the next 48 views.

**Fix.** Three periods may follow each other. The average stays at one in 48 views, so faulty proposers gain 12 views once.

| Slowest simulated round in 48 seeds: median, worst | 1 period | 2 | 3 |
|---|---|---|---|
| One loss | 3.0 s, 10.3 s | Not run | 3.0 s, 7.2 s |
| A second loss after 12 s | 8.8 s, 16.8 s | 2.9 s, 13.8 s | 2.6 s, 7.1 s |

**Test.** `slow_links::second_loss_of_capacity_after_12_s_times_out_no_round`.

**Cost.** Up to three stalls of another cause in a row have small blocks. Once the periods are used up, a loss is still handled by the mean alone.

## Open: the blocks that are under way

Before the loss, a full block has about 550 KB, and its proposer sends each byte about three times. At 4 Mbit/s that takes 3.3 s, and nothing shows the loss
before the block is sealed. Skipping its view takes 750 ms, and the skip votes and the next block then share the links with its stripes, which the transport cannot withdraw.
Only blocks at a fraction of the capacity, at all times, would keep that round within 1.5 s. Cancelling queued stripes might shorten it, and was not tried.

One part is avoidable and remains: about 5 s later, single proposers return to blocks of 60 to 100 KB, with rounds of up to 3.4 s.

| Attempt, not kept | Result |
|---|---|
| Later requests for stripes in other regions, or none at all for 2 s | The median slowest round rose from 3.2 s to 4.2 and 4.7 s, in 12 seeds |
| A block under 25 KB removes no slower sample | The worst round after the first 5 s fell from 2.6 to 1.8 s, but 7 of 48 seeds exceeded 1.5 s, against 8 |
| After the samples are dropped, the floor follows their median from the first one | 6 of 32 seeds exceeded 1.5 s, as before |

## Open: policers

A policer passes a block at full speed while its bucket lasts, so it looks like a fast link until it drops packets. The long rounds do not end with the
start of the overload: one quick block restores a limit of up to 1.8 MB, and offers of 3 to 5 MB/s then keep the buckets empty.

Simulated with 13 validators, 10 Mbit/s, buckets of 500 KB and a load of 1 MB/s. Medians of 4 to 6 seeds, in runs of 50 to 110 s without their first 20 or 30 s:

| Attempt | Rounds over 1.5 s | KB/s |
|---|---|---|
| None. The slowest round took 11.9 s | 62% | 217 |
| After several late views, a sample raises the limit at most 1.1 to 2 times | 21 to 64% | 242 to 344 |
| After 3 or 4 late views in a row, a ceiling that regrows with exponential backoff | 14 to 33% | 204 to 279 |
| The same, with smaller blocks for 2 to 4 views to drain the queues | 15 to 38% | 197 to 285 |
| A fixed limit of 250 KB. The slowest round took 324 ms | 0 | 500 |

None was kept. Each validator sees other views as late, so some kept a high limit, and a few faulty proposers in a row could trigger such a ceiling on fast links.
The pacer's rate is no substitute: after 10 s of congestion it was near the policer's at only 3 of 13 validators. The last row is what a lower `max_block_bytes` does.

The transition is abrupt. Once a block overflows its proposer's bucket, the repairers of all other regions each request the whole body from that proposer.
A second series measured the slowest round from 15 s after the start of the overload, for 25 or 45 s, in 6 seeds:

| Attempt | Median | Worst | KB/s |
|---|---|---|---|
| None | 8.3 s | 10.6 s | 198 |
| A fixed limit of 250, 320 and 400 KB | 0.4, 2.7, 5.8 s | 0.4, 4.2, 11.1 s | 500, 465, 335 |
| No request for stripes in the first 2 s | 7.2 s | 14.4 s | 253 |
| After a stall, at most 1.03 to 1.25 times the largest block that was in time | 2.9 to 6.0 s | 5.1 to 8.7 s | 354 to 427 |
| A ceiling that loses a quarter at each stall and 6% at each late block, and gains 1/128 at each other one | 0.6 s | 2.2 s | 406 |
| Such a ceiling with accelerating growth, only at validators whose own pacer has seen heavy loss | 2.7 to 4.9 s | 3.5 to 8.8 s | 279 to 320 |

The ceiling works, but f proposers that stall their own blocks would hold it at its floor on any links. The last row removes that power and most of the gain.
It also cut the throughput on 1 Gbit/s, 5 to 20 s after 8 s of 30% loss, from 1.5 to 1.0 MB/s. None was kept. Only a fixed limit avoided rounds of 2.6 s or more at the start,
since nothing tells a policer from a fast link before the first large block.

Expected to fail: `slow_links::overloaded_links_that_lose_nine_tenths_of_their_rate_keep_rounds_within_1500_ms` and `slow_links::overload_behind_policers_keeps_rounds_within_1500_ms`.
