# A rejection that mentioned `chain_id` was reported as `pruned`

**Found by** an independent test, by a model. `tiercert submit` retried for 10 s, and lost the message of the application.

**Cause.** Both clients took any `invalid_request` with `chain_id` in it for a validator of 0.1.0, and asked for block 1.

**Fix.** They require the text of an unknown parameter, and exclude a rejection of CheckTx.

**Cost.** None.

**Test.** `log_of_a_check_is_not_taken_for_an_older_validator` in `crates/client/src/http/submit.rs`, and its counterpart in TypeScript.
