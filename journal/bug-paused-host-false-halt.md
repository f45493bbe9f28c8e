# A fault that a paused host ended late was reported as a halt

**Found by** an independent test of the harness, by a model.

**Symptom.** Host 1 restarted f+1 validators at 25 s instead of 6 s, and recorded that. The check blamed the cluster.

**Cause.** Each fault was reduced to the time in which all hosts had it in force.

**Fix.** A fault on a process has the times of the target's host. A partition is certain while all hosts have it, and possible while any
has.

**Test.** `fault_lasts_until_the_host_that_applies_it_has_ended_it`.

**Cost and alternatives.** The recovery from a partition still counts from the first host that ends it, so it errs on the slow side.
