# `drain` succeeded although the results needed the validator

**Found by** an independent test, by a model, on real processes.

**Symptom.** With blocks every 5 s or more and one hung application among four, `drain` on another validator exited with 0. No result was certified afterwards.

**Cause.** The trial lasted 4 blocks, and results are overdue at 6.

**Fix.** With an application the trial lasts for two blocks more than that limit, from which its constant is derived. It costs time only with intervals above 2.5 s.

**Test.** `drain_sees_overdue_results_at_long_block_intervals`.
