# A step of the harness's clock was reported as a broken promise

Found by an independent test of the harness and monitoring, by a model. A step of +15 s gave "the chain halted", and one of -5 s "final before its slot". The sweep said "no".

**Cause.** Events carry the wall clock, as slots do, and nothing noticed that it had been set.

**Fix.** From the launch on, the main loop compares the wall clock with the monotonic one. A step of 10 ms is recorded and fails the run, which a sweep retries.
With `--start-at` the run goes on, since other hosts need its validators. It meets no limit, and does not count for a verdict.

The checks that compare times judge all hosts' events below the lower of the two clock readings, which certainly precede the step. The others judge everything, and P5 is unverified.

| Rejected on paper | Why |
|---|---|
| Not judging such a history | The retry would hide a fork or a lost block |
| Monotonic times for events | The validators' slots follow the step |
| Cutting each history at the recorded step | Other threads record events before the detection, and other hosts follow host 0 |

**In CI.** Virtual machines do get stepped. That fails any `bench run` in progress, and so CI. A watcher in `.ci/run` that then repeated the failed step once was built and removed,
since it can hide an intermittent failure. A threshold of 25 ms was rejected: that tolerance belongs to the voters, who may use all of it,
and a step changes the measured latencies by its size.

**Tests.** `step_of_the_clock_fails_the_run_and_breaks_no_promise` in `crates/cli/tests/process/bench.rs`, and the three with `step_of_the_clock` in `crates/bench/tests/histories/exemptions.rs`.

**Cost.** A suspended machine fails its run too. A halt that is still in progress at the step may be only unverified. A harness that is killed between a step and its next poll, usually 50 ms, records none.
