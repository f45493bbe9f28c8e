# A transaction with too much gas kept its nonce

**Found by** an independent test, by a model, on real processes.

**Symptom.** After a 413 the valid resend got 400, and the next nonce of a batch was accepted and failed in its block.

**Cause.** The node refused what CheckTx had accepted, and did not count that as a withdrawal.

**Fix.** It does now, and the client's later checks are repeated after the next Commit. The first version paused once for each such transaction, and a second test showed that 40 of them gave the client's valid ones 503. A request now keeps those verdicts, so a batch of checks costs one block. A third test used one nonce for all 40, which hides each behind the one before. So a request waits for at most two such blocks, after which a successor can again be accepted and fail.

**Test.** `successor_of_a_transaction_with_too_much_gas_is_checked_without_it` and `transactions_with_too_much_gas_in_one_batch_of_checks_share_one_pause`.
