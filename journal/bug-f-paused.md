# A mass failure overloaded the roles that were left

**Found by** `repro/f-paused.toml`, with 2,000 validators on 24 machines. Rounds took up to 6.2 s, and then stayed at 1.0 to 1.6 s. The busiest validator used 290 ms of CPU time for a block, and
1,142 ms in a run that halted for 28 s.

**Cause.** In the simulator, three fallbacks each connected hundreds of validators to one, whose own vote the quorum needed. The halt of 28 s itself was not traced, and has not recurred.

**Fix.** [Those fallbacks begin later in a large set,](starved-failover.md) where they cost more. The first round still takes over 2 s, against a goal of 1.5.

**Tests:** `mass_failure.rs` in the simulator.
