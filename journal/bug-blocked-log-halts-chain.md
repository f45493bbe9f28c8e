# A blocked standard error froze the protocol thread

**Found by** an independent test from public bug reports, by a model. With a full log pipe, the first warning stopped a validator's votes, and
SIGTERM no longer ended it.

**Cause.** Each thread wrote its own log lines.

**Fix.** `node` queues up to 1 MiB of lines for a `stderr` thread, drops the rest, and logs their count later. The exit waits 250 ms for that thread.

**Test.** `a_blocked_standard_error_stops_neither_votes_nor_the_exit`.

**Cost.** One thread. SIGKILL or an abort can lose the lines that are still queued.
