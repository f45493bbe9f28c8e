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

**Open.** One slow sample is enough, so a long catch-up on a link with little to spare can still ask: 1 of 4 seeds after an absence of 80 s, at 2.5 MB/s on 100 Mbit/s.
So does one that loses its answers for some seconds: `one_slow_sample_of_a_catch_up_does_not_limit_the_blocks` is an expected failure. No fix was tried.
