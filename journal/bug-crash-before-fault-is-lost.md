# A crash just before a kill was not reported

**Found by** an independent test of the harness, by a model. A validator that aborted up to 500 ms before a fault killed it, or during a pause of the harness, left no violation.

**Cause.** `Cluster::kill` discarded the exit status. So did the end of every run.

**Fix.** It returns the processes that had already ended, and the harness records them. Polling before each fault would have left a gap.

**Test.** `crash_is_reported_although_a_fault_then_kills_its_validator`.

**Cost.** One system call for each killed process.
