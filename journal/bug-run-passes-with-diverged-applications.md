# A run passed although applications had diverged, or a leaver never caught up

**Found by** an independent test, by a model, on real runs.

**Symptom.** Exit status 0 if all applications were nondeterministic, or if a restart repaired a diverged one. A leaver's catch-up was 0.00 s without a measurement.

**Cause.** The state of the applications was read once, at the end, and `diverged` needs a certified result to differ from. Leavers were not polled.

**Fix.** The prober records a divergence when it appears. t applications that wait at the limit of uncertified blocks are a violation if the run ends with a quorum. Leavers are polled like followers.

**Test.** `quorum_of_applications_without_a_certified_result_is_a_violation`. Only the tester's scripts show the restart and the leaver.
