# With an application, a validator that was alone in its region could not drain while a change waited

**Found by** an independent test, by a model. `drain` counted 2 running validators where 5 would run. It was a regression of [the count of applications](bug-drain-counts-attester-without-application.md).

**Cause.** Only a survey of the trial shows that a member has its application. Surveys reach a validator through gatherers of its region, and a silent validator gathers for nobody, not even for itself.

**Fix.** The rule stays. During such a trial, a validator whose region is inactive, or whose survey is overdue, requests a flat survey in each period. Its origin calls every validator directly, also in release 0.5.0.

| Option | Why not |
|---|---|
| Count a member that votes as having its application | That was the earlier bug |
| Use the pings of the next set | A node of 0.5.0 answers them without its application, and a set of more than 41 is only sampled |
| Let a silent validator gather for itself | Its answer would stand for its whole region, and hide the other members that drain |

**Cost.** Up to one flat survey in each period of such a trial, for which the origin connects to every validator.

**Test.** `validator_that_is_alone_in_its_region_learns_which_attesters_have_an_application`.
