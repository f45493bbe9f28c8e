# A run passed although applications had diverged, or a leaver never caught up

**Found by** an independent test, by a model, on real runs. Its scripts are `nondeterministic-application-passes`, `restart-hides-divergence` and `leaver-catch-up-is-zero`.

**Symptom.** Exit status 0 if all applications were nondeterministic, or if a restart repaired a diverged one. A leaver's catch-up was 0.00 s without a measurement.

**Cause.** The state of the applications was read once, at the end, and `diverged` needs a certified result to differ from. Leavers were not polled.

**Fix.** The prober records a divergence when it appears. t applications that wait at the limit of uncertified blocks are a violation if the run ends with a quorum. Leavers are polled like followers.

**Test.** `quorum_of_applications_without_a_certified_result_is_a_violation`. `divergence_fails_the_run_although_a_restart_repairs_it` and
`catch_up_of_a_leaver_is_measured_and_probes_add_ten_transactions_a_second` run real processes. [A short run still passed.](bug-short-run-passes-with-diverged-applications.md)
