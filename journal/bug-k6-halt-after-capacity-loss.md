# Rounds timed out after a loss of capacity

**Found by** the project's own scenarios, and shown on real processes by an independent test of the project's history, by a model.

**Symptom.** Overloaded links drop from 40 to 4 Mbit/s, and 15 to 18 of 80 rounds time out.

**Cause.** A block that never completes yields its sample two views later, and the mean then only halves with each block. A simulated trace showed blocks of
542, 557, 274, 264, 152 and 116 KB on links that carry 50 KB in a view. Each queued behind the earlier ones, with its repairs and the offers for the next.

**Fix.** While a stalled view is above the root, blocks and offers have a sixteenth of the limit. If such a block is late too, the earlier samples are dropped.
Faulty proposers can stall their own blocks, so this applies in at most 6 of 128 views.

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

**Tests.** `slow_links::overloaded_links_that_lose_nine_tenths_of_their_rate_time_out_no_round`.

**Cost.** About two small blocks after a stall that had another cause, once in 128 views.

**Open.** One or two full blocks are under way before anything shows the loss, so rounds still exceed the 1.5 s of a steady overload. A loss within 128 views of an
earlier stall is handled by the mean alone. Behind policers an overload begins with rounds of up to 7.8 s. Expected to fail:
`slow_links::overloaded_links_that_lose_nine_tenths_of_their_rate_keep_rounds_within_1500_ms` and `slow_links::overload_behind_policers_keeps_rounds_within_1500_ms`.
Slow disks were not examined.
