# Single samples and late relays set the block limit

**Found by** runs of two simulator tests on more seeds than CI's, by a model.

| Symptom | Cause | Fix | Seeds that miss, before and after |
|---|---|---|---|
| On links of 5 Mbit/s, a block of 100 KB among those of 30 KB caused a round of 1.7 s, or refusals by validators that were not ready | The floor of the limit followed the best of 12 samples, and small blocks overstate the rate severalfold | It follows their median | 6 of 24, and 2 of 64 |
| With f validators that delay all messages by 240 ms, the limit took 20 s to reach a load of 1.5 MB/s on links of 1 Gbit/s | A late relay adds the same gap to a block of any size, which counted as its transfer | On a fast link, a block that is nearly in time also counts with half of the rate that the steady dispersion of two thirds of the latest blocks shows | 7 and 0 of 64 |

**What failed.** Applying the second rule to every block raised the slowest round behind policers from 8.5 to 16.5 s, since the stripes that a policer passes are not dispersed.
Applying it only to blocks within a tenth of their target left 5 of 64 seeds. A quarter of that rate left 7 of 128.
Applying it on slow links too raised the misses at 5 Mbit/s from 2 to 9 of 64 seeds.

**Tests.** `one_quick_block_does_not_restore_the_initial_limit_on_a_slow_link` and `gaps_of_late_relays_do_not_hold_down_the_limit`.

**Open,** each with an expected failure:

- At 5 Mbit/s the first full blocks have 51 KB, where 35 KB fit. In 2 of 64 seeds the farthest region is then not ready for up to 0.5 s:
  `first_full_blocks_leave_the_farthest_region_ready_on_links_of_5_mbit_s` searches up to 512 seeds for one.
  With the slower growth of the limit and [earlier nonces](bug-slow-syncs-cause-refusals.md), 1 of 96 seeds has such refusals, 5 at one validator. Its saved height had risen 0.5 s before,
  and its last covered nonce was 2.95 s old, so several blocks lacked its nonce or its path. No fix for that was tried. Two other seeds have a round of up to 1.6 s.
- With f late validators the limit still takes several seconds to reach the load, and transactions are refused meanwhile:
  `slow_proposers_cause_no_refusal_at_the_start_of_a_load`. In three of four traces the first block had a steady dispersion of 70 to 275 ms, as on a slow link,
  and the refusals began with it. Admission that counts on blocks of 0.8 or 2 MB once the stripes show a fast link lowers the median from 92 refusals to 10 or 5,
  but 12 or 9 of 16 seeds still miss. It was not kept: stripes behind a policer show a fast link too, and a refusal is better than an expiry.
