# The catch-up limit halved again at each short lag

**Found by** an independent test of the core protocol, by a model. The [limit itself](bug-region-never-catches-up-over-tcp.md) introduced it.

**Symptom.** The only validator of a region was paused for 7 s in a catch-up, and then for 3 s every 13 s. The others refused 75 to 90% of the submissions.

**Cause.** While a limit grew back, every lag counted as too slow without a sample, and halved it. A sample also included pauses of the process.

**Fix.** Each lag needs its own sample, which starts anew after a pause.

**Tests.** `short_lag_after_a_slow_catch_up_does_not_ask_for_the_smallest_blocks`, `a_pause_is_no_sample_of_the_speed`. On real processes no submission was refused, in one run.
Two runs on an overloaded machine had refusals, as had a control without the first catch-up.

**Cost.** A region that falls behind again asks for smaller blocks 12 slots later.

## A slow disk did the same

**Found by** an independent test of the core protocol, by a model. With syncs of 3 s on a region's only validator, the others refused most of the peak load,
and part of it for 40 s after the disk had recovered.

**Cause.** A sample included the wait for the disk.

**Fix.** It starts anew while syncs take over 500 ms, at which a validator already does not count itself as a voter.

**Cost.** Such a validator stays behind for as long as the load exceeds what it writes, as in 0.3.0. If a quorum then needs it, finality waits for its catch-up.

**Test.** `slow_syncs_of_one_validator_cause_no_refusal_at_the_others` in `crates/sim/tests/simulator/admission.rs` had up to 5,423 refusals, and has none in 8 seeds.

On real processes the peak load got 1,317 refusals before, and 124 and 0 in two runs after it, with none once the disk had recovered.
Two more runs, on a machine with nine runnable threads for each core, had
about 1,300 each, which began before the lag. The 124 were not traced.

**Not reproduced.** A restart of a region of two validators at the peak load gave 429 for 60 s on a busy machine. One simulated run on links of 1 Gbit/s had none.
