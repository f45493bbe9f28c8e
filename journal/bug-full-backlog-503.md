# A full backlog gave 503 instead of 429

**Found by** an independent test of the HTTP API, by a model. With merges more than 8 heights behind, all 88 submissions got 503.

**Cause.** The protocol turned that state into an overload, but the route refused the submission first, because the validator was not ready. The simulator's
test bypasses the route.

**Fix.** `Health::is_stalled_by_backlog` is the one rule, and both use it. Nothing else was tried, and the fix costs nothing.

**Test.** `a_submission_is_overload_while_a_full_backlog_stalls_finality` in `crates/api/tests/server/transactions.rs`.
