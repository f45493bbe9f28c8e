# A large batch of slow checks blocked a light client

**Found by** an independent test, by a model. With `max_pending_checks` of 512 and a CheckTx of 3 ms, 7 of 10 submissions of a light client got 429 or 503. It was a gap in the fix for [one blocking batch](bug-one-batch-blocks-submissions.md).

**Cause.** One batch of checks took 1.5 s, and each Commit waited for one. The application then lagged until it was not ready.

**Fix.** A batch has no more checks than the last one's rate allows in 100 ms, but at least 8. The limit grows by a factor of at most 4.

**Cost.** An application that needs over 100 ms for any batch gets only 8 checks at a time. Costly checks that follow cheap ones still get one long batch.

**Test.** `batch_of_slow_checks_is_shorter_than_max_pending_checks` in `crates/application/tests/application/submissions.rs`.
