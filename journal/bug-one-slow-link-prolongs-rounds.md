# An overload costs finality if the quorum needs one slow link (open)

**Found by** an independent test of the core, by a model. Release 0.3.0 has it too: 50 of 100 blocks in one run on real processes.

**Symptom.** One of seven validators had a link of 10 Mbit/s, two were stopped, and clients offered 2.6 MB/s. Finality halted for 4 to 11 s at a time, and all validators answered 503 for 20 to 55% of the time.

**Cause.** The fast proposers saw no spacing of stripes, and took the late views for a delay. They followed only the reports of a whole region.

**Tried, for up to 16 validators.** Every validator sends `BlockLimit` to the next three proposers. As with disks, a proposer ranks the validators that it reaches, and follows the t-th.
Its proposal carries that limit to the entry validators, with no region.

| Simulated, slowest round after 20 s | Before, 4 seeds | After, 8 seeds |
|---|---|---|
| 4 validators | 6.7 s | 1.3 s |
| 7 validators | 19.1 s | 1.4 s |
| 7 validators in three regions | 6.7 s | 2.5 s |

It was not adopted: seed 0 of `validator_catches_up_on_a_link_of_five_times_the_payload_rate` then missed its limit, also when reports above the proposer's predicted limit were ignored.
That test missed in 2 of 32 seeds both with the rule and without it, so the rule may only move the misses. It was not tried on real processes.

**Variants.** Blocks of a half or a third for the slow proposer: rounds of up to 3.7 and 3.8 s among four validators. The slow validator at times overstates its link threefold.
Reports that rise by at most 3% each and last 20 slots gave 1.4 s at worst, but one low report would then limit blocks for minutes. With 19 validators, rounds take 22 s with the rule and without it.

**Test.** `slow_links::overload_of_one_slow_link_that_the_quorum_needs_keeps_rounds_within_1500_ms` is expected to fail.
