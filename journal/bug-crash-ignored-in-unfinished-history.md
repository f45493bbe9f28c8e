# A crash passed if the run was interrupted later

**Found by** an independent test of the harness, by a model.

**Symptom.** A validator got SIGABRT, and the harness SIGINT 12 s later. `bench check` found no violation.

**Cause.** All exits in an unfinished history were exempt. So was every halt, since an incomplete host counted as down from the start.

**Fix.** No exit is exempt, and an interrupted harness records the exits that are pending. An incomplete host counts as down only from the
end of its first history.

**Test.** `exit_with_an_error_or_a_crash_is_a_violation_even_if_the_history_is_unfinished`,
`unfinished_history_is_judged_for_as_long_as_its_harness_ran`.

**Cost and alternatives.** An exemption for the last second was considered and dropped: what kills the harness leaves it no time to record
an exit. The old test asserted the exemption, and asserts the violation instead.
