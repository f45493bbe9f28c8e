# Limits passed on events that never happened

**Found by** an independent test of the harness, by a model.

**Symptom.** A dead validator had a catch-up of 0 s, a cluster that timed out instead of refusing met `max_refusal_p99_ms`, and a limit
vanished without load or with the value `inf`.

**Cause.** Each case had a default that passed. So did `max_backlog` without a block, and `max_honest_blamed` without statistics.

**Fix.** Every target is awaited unless a lasting fault had it down before. Timeouts rank above refusals. A limit without a measurement is
missed, and one that is not finite is refused.

**Test.** `target_that_dies_during_a_fault_has_no_catch_up`, `transaction_that_times_out_ranks_above_every_refusal`,
`completed_fraction_below_its_limit_is_missed`, and the two tests after the second.

**Cost and alternatives.** A run without any refusal misses `max_refusal_p99_ms`. The catch-up after a fault includes the rest of an
overlapping one.
