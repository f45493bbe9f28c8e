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

**Cost.** About two small blocks after a stall that had another cause, once in 48 views. A loss within 48 views of an earlier stall is handled by the mean alone.

## Open: the blocks that are under way

Before the loss, a full block has about 550 KB, and its proposer sends each byte about three times. At 4 Mbit/s that takes 3.3 s, and nothing shows the loss
before the block is sealed. Skipping its view takes 750 ms, and the skip votes and the next block then share the links with its stripes, which the transport cannot withdraw.
Only blocks at a fraction of the capacity, at all times, would keep that round within 1.5 s. Cancelling queued stripes might shorten it, and was not tried.

One part is avoidable and remains: about 5 s later, single proposers return to blocks of 60 to 100 KB, with rounds of up to 3.4 s.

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

Expected to fail: `slow_links::overloaded_links_that_lose_nine_tenths_of_their_rate_keep_rounds_within_1500_ms` and `slow_links::overload_behind_policers_keeps_rounds_within_1500_ms`.
