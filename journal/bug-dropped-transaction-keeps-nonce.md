# A transaction that a follower had dropped kept its nonce there until its expiry

**Found by** an independent test, by a model, on real processes. It is a variant of [an earlier bug](bug-refused-transfer-keeps-nonce.md).

**Symptom.** `[too cheap, valid]` at a follower gave `[timeout, accepted]`. A replacement of the first with a sufficient fee got 400 for 59 s.

**Cause.** The application's mempool counts an unknown outcome as pooled, and nothing told it that the follower had dropped the entry.

**Fix.** After 100 ms the follower withdraws each dropped transaction that no stream holds. It does so on its own thread, and only while no request owns the entry, so no resend can be on its way to the pool.
A new outcome was rejected on paper, since it misses an entry that is dropped after its reply. So was a message, which could overtake the acceptance of a resend.

**Cost.** One pass over the pool, at most every 100 ms and only after a drop.

**Test.** `dropped_transaction_is_withdrawn_unless_a_stream_holds_it` and `transaction_that_the_pool_has_dropped_is_not_rechecked`.
