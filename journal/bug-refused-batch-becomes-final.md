# A refused batch became final after a pause or SIGTERM

**Found by** an independent test, by a model. 1,008 of 4,000 transactions were final after a plain 503.

**Cause.** That of [the 503 that hid accepted transactions](bug-batch-refusal-hides-accepted.md). Both clients had a like mistake: after an endpoint had timed out, they returned the next one's refusals, and a later rejection ended a submission.

**Fix.** The same in the node. In the clients, a batch's refusal becomes `timeout` if another attempt may have passed it on, and no rejection ends a submission after such an attempt.

**Cost.** An invalid transaction is retried until its timeout if an earlier attempt had any failure but a rejection or 429. A browser cannot tell a refused connection from a lost one, so it reports `timeout` after both.

**Test.** `wait_outlasts_an_unknown_outcome_and_its_refusal_shows_the_submission` in `crates/api/tests/server/outcomes.rs`; `a_refusal_is_unknown_if_another_endpoint_may_have_accepted_the_transaction` and `a_rejection_does_not_end_a_submission_that_an_earlier_attempt_may_have_passed_on` in `crates/client/tests`, and their counterparts in TypeScript.
