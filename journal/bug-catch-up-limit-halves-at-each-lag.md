# The catch-up limit halved again at each short lag

**Found by** an independent test of the core protocol, by a model. The [limit itself](bug-region-never-catches-up-over-tcp.md) introduced it.

**Symptom.** The only validator of a region was paused for 7 s in a catch-up, and then for 3 s every 13 s. The others refused 75 to 90% of the submissions.

**Cause.** While a limit grew back, every lag counted as too slow without a sample, and halved it. A sample also included pauses of the process.

**Fix.** Each lag needs its own sample, which starts anew after a pause.

**Tests.** `short_lag_after_a_slow_catch_up_does_not_ask_for_the_smallest_blocks`, `a_pause_is_no_sample_of_the_speed`. On real processes no submission was refused, in one run.
Two runs on an overloaded machine had refusals, as had a control without the first catch-up.

**Cost.** A region that falls behind again asks for smaller blocks 12 slots later.

**Open.** A sample still includes the wait for a slow disk, which therefore limits the blocks, also for a while after it has recovered.
