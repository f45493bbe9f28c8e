# Repeated requests paused a catch-up with full blocks

**Found by** the simulator.

**Symptom.** About 200 MB of full blocks over 100 Mbit/s took 75 s, where the link needs 20 s, with pauses of up to 30 s.

**Cause.** A request was overdue after 450 ms, but 8 MiB take 5 s on an unused path. So up to eight peers sent full blocks at once, several of them the same one.
They exceeded the receiver's memory, which sent some over TCP, among them the one for the next height.

**Fix.** The deadline follows the size, at 1 MB/s. The first request to a peer of another region gets that time for the last block. The size of the next blocks is
unknown, so while three acknowledged requests make no progress, each gets the time for `max_block_bytes`.

Simulated with 13 validators, as the median and the worst of 4 seeds:

| Option | Longest pause | Total | Bytes sent |
|---|---|---|---|
| Before | 27 s, 30 s | 75 s, 93 s | 158% |
| Only the [fix for brief loss](bug-brief-loss-slows-catch-up.md), which all later rows include | 7.7 s, 26 s | 54 s, 83 s | 158% |
| An overdue request stays open for 15 s | 33 s, 41 s | 73 s, 85 s | 151% |
| That, and 16 MiB more for blocks that wait for a lower height | 32 s, 41 s | 70 s, 86 s | 137% |
| That time, and 5 s more until any request is overdue. Rejected, since one faulty peer gets them too | 5.7 s, 5.9 s | 37 s, 38 s | 104% |
| Only the rule for three requests | 5.4 s, 5.6 s | 39 s, 39 s | 120% |
| Both rules, before the corrections below | 5.7 s, 5.9 s | 38 s, 39 s | 116% |

The rule for first requests matters if the full blocks follow a minute of empty ones: the worst total is 50 s with it, and 66 s without.

**What failed.** At first that time was granted again after each timeout, and counted as the duration of a block. Ten seconds of lost answers then delayed a repair by
over ten more, which `validator_with_a_damaged_tip_is_not_ready_until_the_repair` showed. It now ends with the third timeout in sequence.

That exposed an older fault: each of several concurrent requests raised the backoff, so it grew fourfold in one round, and `syncing_validator_does_not_keep_every_live_block`
passed only by chance. They now count once. After lost answers, the wait is at most 88% of their duration in 16 seeds, against 135%:
`catch_up_resumes_within_about_the_time_that_its_answers_were_lost`.

The rule for three requests at first applied to all peers. An independent test of the core protocol, by a model, killed the three others of a validator's region during its
catch-up, which then paused for 8.5 s, against 2 to 5 s before. The rule now excludes the own region and unreachable peers: `failure_of_the_own_region_does_not_pause_a_catch_up`.

**Not built.** The size in the acknowledgement, or the transport's count of received bytes. A single faulty peer could inflate either.

**Test.** `catch_up_with_full_blocks_does_not_pause_at_100_mbit_s`.

**Cost.** Three reachable peers of other regions that are asked together, acknowledge and send nothing delay a catch-up by 8.4 s instead of 0.5 s, at the default `max_block_bytes`.
The first block still takes 5 s, and the catch-up twice what the link needs, since only the next height is requested while two full blocks wait.
