# A step of the delay slowed a catch-up for 30 s

**Found by** an independent test of the core protocol, by a model.

**Symptom.** The one-way delay rose from 80 to 145 ms during a catch-up that the quorum needed. Finality halted for 34 s, against 7.6 s with a constant 145 ms.

**Cause.** The longer round trip counted as a queue for 10 s. The rate for stored blocks fell to its minimum, and then grew by only a fifth for each sample.

**Fix.** A delay that a cut does not change becomes the new base, and that cut is no longer taken as congestion. The rate also grows fast again above twice that of the last congestion.

**Tests.** `a_step_of_the_delay_does_not_starve_stored_blocks`, `a_longer_route_costs_one_decrease`. On real processes the halt was 8.4 s, in one run.
On an overloaded machine it was 15 and 19 s, and 17 s without the step.

**Cost.** A queue that stays full looks like a longer route, so only its loss lowers the rate.

Heavy loss at the start of a catch-up had [similar effects](bug-brief-loss-slows-catch-up.md).
