# A sweep refused its own history

**Found by** an independent test of the harness, by a model.

**Symptom.** With `share_cost_ms = 100` the run ended, and its history failed with "`combine.share_width`: must be from 1 to 64".

**Cause.** The scenario had its own limit, below that of the calibration.

**Fix.** Both use `MAX_SHARE_WIDTH`.

**Test.** `limit_that_is_not_finite_is_refused_and_every_calibrated_width_is_accepted`.

**Cost and alternatives.** None.
