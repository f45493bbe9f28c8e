# The harness listed its own SIGTERM as an unexpected exit

**Found by** an independent test of the harness, by a model, with two `stop` faults back to back.

**Cause.** The signal reached a new process before it had installed its handler, and only status 0 counted as a shutdown.

**Fix.** After a requested termination, an end by SIGTERM itself is a shutdown too.

**Test.** `validator_that_is_stopped_as_it_starts_is_no_unexpected_exit`.
