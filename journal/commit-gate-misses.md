# The fault tests that missed with the commit gate

**Problem.** Each version of the [commit gate](bug-k4-final-without-quorum.md) failed some simulator tests that passed without it: five before 0.4.0, and three more on top of it.
Each test was therefore run on more seeds with and without the gate, and a failing seed was traced message by message. No test was changed.

| Test | Seeds that miss: without the gate; with it | Cause | Fix |
|---|---|---|---|
| `restart_at_the_peak_load_does_not_limit_the_blocks` | 0; 1 of 20 | The speed of a catch-up counted only consecutive heights. Ten fetched blocks waited for one late answer when the sample ended | They count |
| `one_slow_sample_of_a_catch_up_does_not_limit_the_blocks` | 0; 0 of 20 | Not reproduced. It is the same scenario and figure | |
| `lost_shares_are_repeated_quickly_after_slow_disks_recover` | 1; 1 of 600 | Quick syncs reset the samples only after three stalls. Two were lowered to 150 ms, which kept `hedge_us` at 1.2 s | A stall is lowered to 16 quick syncs |
| `overload_leaves_validators_ready_at_long_intervals` | 0 of 800 with the gate | Not reproduced, and so not traced | |
| `region_does_not_fall_further_behind_with_udp_blocked_and_1_percent_loss` | 1; 7 of 40 | Two, below | One block at a time from an overdue peer, and one query for several held messages |
| `star_that_never_stalls_stays_ready_and_ends_its_queries_with_the_cut` | Its one seed, with the gate | The hub's budget is exhausted, and queries and relayed confirmations were routed too | Neither is routed |
| `catch_up_with_full_blocks_does_not_pause_at_100_mbit_s` | 0; 1 of 10 | Small blocks overtook one of 8 MB and shortened its timeout, so it was requested nine times | They are no sample of the duration. Then 0 of 20 miss, and the duplicate bytes fall from 17% to 8% in the median |
| `return_of_a_group_without_links_does_not_raise_the_margin` | Its one seed, in one version | Two of the group return first, take the others for crashed, and sign that no link has failed. The margin is 2 instead of 1 when the others first sign | None. It is the [known delay of a sweep](bug-margin-assumes-working-links.md), and passes or fails with the timing |

**UDP blocked.** This is a real cost of the gate on a connection that has no spare capacity. The simulated TCP gives each small message a segment of its own, and the gate added
about 940 to 6,900 a minute. With queued messages packed into segments, the median lag was 8 heights instead of 25, and no seed of 60 missed. That change of the model was not kept,
since it would weaken the test. The trace also showed an older fault. Acknowledgements waited behind a block, so one peer got five requests that it answered for a minute.
Fixing that alone left 3 misses in 60 seeds.

**The star.** A routed vote now leaves at once, since each hop has its own gate. That raised the ready samples from 91 to 94 of 100, and not routing relayed confirmations to 97.
The limit is 95, and 2 of 16 other seeds miss it. With the gate always open and those confirmations routed, 3 of 8 did. Certificates between leaves are 30% of the hub's load.

## What still misses

Each test passes on its own seeds. The fixes removed the traced causes, but further seeds of the final version miss about as often as before.

| Test | Misses | Cause |
|---|---|---|
| The restart at the peak load | 1 of 20 | The first stored block is empty, so the sample starts before the paths reach their rate. Starting it after 128 KiB was not tried |
| The lost shares | 1 of 600 | A combiner has had only one quick sync, and still waits 1 s for a member that does not vote |
| UDP blocked | 8 of 60, with a median lag of 20 heights against 16 without the gate | The added messages, as above |

## The cost of the gate

Simulated and idle, in three regions that are 20, 80 and 150 ms apart, for 20 s. Each figure is the median of 3 seeds, without and with the gate. Latencies are those of the slowest
validator, and the work is for each validator and block. Real processes were not measured.

| Validators | Full, median (ms) | Full, worst (ms) | Messages | Bytes | Signature checks | CPU (ms) |
|---|---|---|---|---|---|---|
| 100 | 174, 177 | 286, 286 | 39.4, 43.8 | 16,178, 16,339 | 5.95, 5.96 | 11.3, 11.9 |
| 100, of which 33 fall silent | 338, 338 | 1,008, 1,009 | 39.8, 43.5 | 15,412, 15,554 | 4.44, 4.44 | 9.4, 9.8 |
| 400 | 179, 183 | 293, 291 | 20.3, 22.5 | 9,670, 9,750 | 5.41, 5.41 | 8.4, 8.6 |
