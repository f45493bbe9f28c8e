# The margin counted a validator with irregular syncs

**Found by** the simulator, when a change of timing made `validator_whose_syncs_take_seconds_is_down` fail.

**Symptom.** Each sync of one of four validators takes a random time of up to 2 s. In 32 of 100 seeds that test failed, so its own seed passed by chance. The validator was then missing from `down_validators`.

**Causes.** The margin judged the disk by the samples that set the timeouts.

- On a busy disk, a sample is the time between two completions. Simulated syncs overlap, so syncs of 1 to 2 s gave samples under 500 ms. The syncs of a process do not overlap.
- Two quick syncs erase the samples, so that the timeouts recover after a stall. One survey before the next slow sync then counted the validator for 10 s. With serial syncs, and one of 1.5 s in every 3 s, it counted in 328 of 600 samples.

**Fix.** `SyncLatency` measures one request at a time until its completion. If two take over 1 s within `staleness_us`, 3 s, the validator does not sign `Voter` for that long. The timeouts are unchanged.

**Tried in vain.** The same rule on the time between completions, with a limit of 500 ms: 51 of 260 seeds still failed.

**Tests.** In `margin`: `validator_with_irregular_syncs_is_down_in_every_seed`, `validator_whose_slow_syncs_alternate_with_quick_ones_is_down`, and as its control `validator_with_rare_slow_syncs_is_up`. The first also passes on 260 further seeds.

**Cost.** A disk that recovers from repeated slow syncs counts up to 3 s later, or 12.5 s at an interval of 10 s. No message changes.
