# A CPU quota below one core was never saturated

A lead of an independent test of the harness and monitoring, by a model.

**Cause.** The run's CPU time was divided by `available_parallelism`, which is at least 1.

**Fix.** Each host records the quota of its cgroups, and the lower of the two counts.

**Tests.** `run_that_fills_a_quota_below_one_core_is_saturated` and `cpu_quota_is_read_from_cgroups_of_both_versions`. Neither runs under a real quota.
