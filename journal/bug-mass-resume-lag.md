# Subscribers that resumed together never caught up

**Found by** an independent test of the HTTP API, by a model. 11,900 streams that resumed 60 heights back fell further behind, with heartbeats 2 s apart.

**Cause.** Each stream read storage for itself, and all but 24 did so one height at a time. No heartbeat was sent during a read.

**Fix.** Streams share aligned batches of 16 encoded events. A read is a task of its own, so a heartbeat does not cancel it. Keeping the pending read in the
subscriber was rejected: a subscriber that stalls is not polled, and would block the queue for all.

**Cost.** A lone replay reads 16 heights at a time instead of 32, and copies each event once more.

**Test.** `subscribers_that_resume_together_share_their_storage_reads` in `crates/api/tests/work.rs`.
