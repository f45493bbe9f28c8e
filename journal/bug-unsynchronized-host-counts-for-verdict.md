# A host without the time of host 0 counted for the verdict

Found by an independent test of the harness and monitoring, by a model. With `--start-at`, blocked UDP and a clock 150 ms behind, the full p50 was 157 ms instead of 246, and the result counted.

**Cause.** Such a host does not wait for host 0, so that it can rejoin while that is down. Only the page's method section mentioned it.

**Fix.** The result does not count, and the summary names the host. A block that its observers see before its slot leaves P3 unverified, instead of broken.
Each host also records its correction at the start, so that one that is lost early is not taken for unsynchronized. No published run has such a host.

That missed a late first exchange, and a host 0 that returns with another clock, as another independent test by a model showed. A change of the correction by 10 ms beyond its error bounds
is therefore [a step](bug-clock-step-breaks-promises.md), with tests in `crates/bench/src/run/step_detector.rs`. A late first one dates from the launch, so start host 0 first.

**Not covered.** A change within those bounds, which are half a round trip each.

**Tests.** `result_with_an_unsynchronized_or_stepped_clock_does_not_count` and `premature_block_is_unverified_only_on_a_host_without_the_time_of_host_0`.
