# A plain restart made the others refuse submissions

**Found by** an independent test of the core protocol, by a model. The [catch-up limit](bug-region-never-catches-up-over-tcp.md) introduced it.

**Symptom.** After 2 of 7 restarts under 1 to 2.5 MB/s, up to 62% of the submissions got 429, for up to 45 s after the catch-up.

**Cause.** The first sample of the catch-up's speed had 12 slots, and its paths need about 8 to reach their rate. So a catch-up of 12 s counted as too slow.
That is what the simulator shows. The finder's runs were not repeated.

**Fix.** A sample has 20 slots.

| Simulated restarts after 20 s that ask for a limit, of 6 | Before | After |
|---|---|---|
| 2.5 MB/s on 100 Mbit/s | 4 | 0 |
| The same, with all peers 150 ms away | 5 | 0 |
| 1 MB/s on 40 Mbit/s, likewise | 2 | 0 |
| 2.5 MB/s on 1 Gbit/s, with a second of total loss | 4 | 0 |

**Test.** `restart_at_the_peak_load_does_not_limit_the_blocks`.

**Cost.** A region that is really too slow asks 4 s later. With UDP blocked, its catch-up takes 138 s in the median and 168 s at worst of four seeds, against 107 and 133 s before this
and the [change of the deadlines](bug-hedges-delay-full-blocks.md).

## One slow sample was enough

**Symptom.** A catch-up that lost its answers for some seconds limited the blocks until its end, and for 45 s or more after it, also on a fast link.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| The wait for the first answer counted as a slow transfer | After an absence, the first sample starts with the first stored block, which may take 40 slots |
| Later samples had no effect | Both limits follow the bytes that are fetched after the slow sample |
| The last report stayed in force for 18 slots | It is withdrawn |

| Simulated restart at 2.5 MB/s, median refusals in 4 seeds | Before | After |
|---|---|---|
| Answers lost for 12 s, 1 Gbit/s: during the catch-up; in the next 20 s | 2,602; 1,676 | 0; 0 |
| For 6 s, 100 Mbit/s | 3,691; 1,755 | 3,327; 8 |
| For 22 s, 1 Gbit/s | 5,175; 1,496 | 3,122; 165 |

**What failed.** Requiring a second slow sample of 10 slots prolonged the catch-up with UDP blocked from 114 to 167 s.

**Tests.** `one_slow_sample_of_a_catch_up_does_not_limit_the_blocks`, `catch_up_that_recovers_from_an_outage_leaves_no_limit` and `limits_follow_the_rate_after_the_slow_sample`.

**Cost.** A region that is really too slow asks later, by the time to its first block.

**Unchanged.** A lagging region reports a quarter of its link for new blocks. That is the rest of the refusals at 100 Mbit/s.
