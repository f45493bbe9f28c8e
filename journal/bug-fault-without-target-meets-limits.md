# A fault that hit nobody met the limits on its effect

**Found by** an independent test of the harness, by a model. A fraction of 0.04 of ten validators met `max_p99_ratio` and `max_time_to_normal_s`.

**Cause.** Both limits went by the planned times alone.

**Fix.** They are missed if a timed fault had no target. Refusing the scenario would not cover a role that nobody holds.

**Test.** `fault_without_a_target_meets_no_limit_on_its_effect`.

**Cost.** None.
