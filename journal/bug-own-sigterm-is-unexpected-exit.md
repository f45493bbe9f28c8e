# The harness listed its own SIGTERM as an unexpected exit

**Found by** an independent test of the harness, by a model, with two `stop` faults back to back.

**Cause.** The signal reached a new process before it had installed its handler, and only status 0 counted as a shutdown.

**Fix.** After a requested termination, an end by SIGTERM itself is a shutdown too.

**Test.** `validator_that_is_stopped_as_it_starts_is_no_unexpected_exit`.

## The same report after a restart

**Found by** that test, which failed in 2 of about 20 runs on a loaded machine.

**Cause.** A restart kills a validator that has not exited yet. If SIGTERM was already ending it, it could not be reaped before the kill, and its status afterwards was still SIGTERM.
Only the exits before the kill were checked for an orderly end.

**Fix.** Both are. **Test.** `process_that_sigterm_is_ending_at_its_kill_is_no_unexpected_exit`.
