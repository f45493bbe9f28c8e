# `serial` mode was judged at level full

**Found by** an independent test of the harness, by a model.

**Symptom.** With its combiner cut off, `serial` was reported for a stale `latest` at level full, which it does not promise.

**Cause.** Only the check for halts had an exemption, and that also covered `naive_retry`, which does promise all levels.

**Fix.** One rule serves both checks: only `serial` is exempt, above level preliminary.

**Test.** `only_serial_mode_is_exempt_and_only_above_level_preliminary`.

**Cost and alternatives.** `naive_retry` is judged for halts at every level.
