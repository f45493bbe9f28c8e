# A transaction with too much gas kept its nonce

**Found by** an independent test, by a model, on real processes.

**Symptom.** After a 413 the valid resend got 400, and the next nonce of a batch was accepted and failed in its block.

**Cause.** The node refused what CheckTx had accepted, and did not count that as a withdrawal.

**Fix.** It does now, and the client's later checks are repeated after the next Commit. The first version paused once for each such transaction, and a second test showed that 40 of them gave the client's valid ones 503. A request now keeps those verdicts, so a batch of checks costs one block. A third test used one nonce for all 40, which hides each behind the one before. So a request waited for at most two such blocks, after which a successor could again be accepted and fail. The pause also ended with the client's last request.

Now no check of that client is accepted before the next Commit. Its checks continue as a *survey*, so one pause finds every such transaction that no other hides. From a request's second pause on, what the survey rejects is refused, and the rest is checked in a clean state.

| Option | Verdict |
|---|---|
| Refuse the rest of a request after two pauses | A valid transaction of another sender behind 40 such ones would be refused |
| Report the survey's rejections as 400 | The nonce that they name is free |
| A pause for each | 40 give 503 after 8 s |

**Cost.** The transactions behind one with too much gas are checked twice, and its client's next request waits for up to one block.

**Test.** `successor_of_any_number_of_transactions_with_too_much_gas_is_not_accepted`, `successor_in_a_later_request_is_checked_without_the_transaction_with_too_much_gas`, `successor_of_a_transaction_with_too_much_gas_is_checked_without_it` and `transactions_with_too_much_gas_in_one_batch_of_checks_share_one_pause`.
