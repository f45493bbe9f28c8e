# A leaver tried only as many validators as the set had when it left

**Found by** an independent test, by a model. The set grew from 4 to 13, and the four of its region stopped. It reported `no_quorum` on a healthy chain.

**Cause.** The number of upstreams was fixed at the start of the role, also for repairs.

**Fix.** It follows the greatest number of peers so far. It never falls, so that no index becomes invalid.

**Cost.** The metrics of a leaver gain a label for each further validator.

**Test.** `leaver_fails_over_to_a_validator_that_has_joined_since` in `crates/cli/tests/process/changes/roles.rs`.
