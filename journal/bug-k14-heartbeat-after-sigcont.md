# A heartbeat without a quorum

**Found by** an independent test of the earlier known bugs, by a model. After SIGCONT, 5 s after the loss of the quorum, an open stream sent one
heartbeat before its `error` event. Clients take a heartbeat as a sign that the validator is ready.

**Cause.** A subscriber checked its heartbeat timer before the readiness.

**Fix.** It reads the readiness first, and sends no heartbeat once that has ended. Nothing else was tried, and the fix costs nothing.

**Test.** `a_heartbeat_that_is_overdue_is_not_sent_after_the_loss_of_the_quorum` in `crates/api/tests/server/streams.rs`.
