# The exit took 11 s after SIGTERM

**Found by** an independent test of the operator's tools, by a model, with 4 validators in 4 regions and an upload in progress.

**Cause.** The handover could take all of the 10 s, and the HTTP server then took 1 s more. It runs to its limit for a region's only validator,
which no witness can report as inactive.

**Fix.** The handover ends after 8 s, and the `watchdog` thread ends a shutdown that is blocked.

**Test.** `handover_of_the_only_validator_of_a_region_leaves_time_for_the_exit`.

**Cost.** Such a validator kept its roles until it exited, until `bug-small-region-keeps-roles.md` was fixed.
