# A fault on a named target was dropped during a pause

Found by an independent test of the harness, by a model. A lasting `kill` of a region that began during its `pause` killed nobody, and the run met its limits.

**Cause.** The plan removed halted validators from every target, although only a drawn one has others to choose from.

**Fix.** A whole `region` or `host`, or one `validator`, is always hit.

**Test.** `kill_of_a_named_target_outlasts_the_pause_in_which_it_starts`.

**Cost.** Scenarios with such an overlap now inject more faults.
