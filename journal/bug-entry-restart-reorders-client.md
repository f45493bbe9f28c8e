# A transaction that a validator accepted before its crash becomes final after a later one

**Found by** an independent test, by a model, on real processes. **It is open,** and 0.5.0 has it too.

**Symptom.** A source is paused for 1.5 to 3 s. An entry validator accepts transaction 0, crashes, restarts, and accepts transaction 1, which becomes final through a standby. The source resumes, and offers 0.
That happened in 5 of 5 trials, and in none without the restart. With nonces, the application rejects 1 at its CheckTx, or fails it.

**Cause.** The order rests on each new stream starting with the whole pool. The pool is not stored, so the new process cannot resend 0, which lives on at the source.

| Option, on paper | Verdict |
|---|---|
| A source drops the streams of a validator that has restarted, or all after its own pause | It narrows the window only. The transaction may be in a socket's buffer, an offer or a batch |
| Proposers refuse the transactions of an earlier process | Offers and batches do not name the entry validator, so it takes a new peer protocol |
| A restarted validator refuses submissions until all earlier ones have expired | Up to 120 s without service after each crash |
| Store the pool | Complete only with a sync before each 202, and a new stored format |

None was built. The manual promised the order without this exception, and now states it. A client that resends what is not final, the oldest first, keeps its order.

**Test.** `transactions_of_a_client_keep_their_order_when_their_entry_validator_restarts` is expected to fail.
