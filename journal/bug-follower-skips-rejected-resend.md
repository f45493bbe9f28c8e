# A follower passed on later transactions without an accepted one that the next upstream rejected

**Found by** an independent test, by a model, on real processes.

**Symptom.** After a failover, a transfer reached the next upstream before the payment that funds it, which was in another client's stream. It was rejected, and the rest of its batch became final four blocks before it.

**Cause.** A rejection counted as an answer, also for a transaction that the follower had accepted.

**Fix.** A batch with accepted transactions has the token `resend` in `tiercert-via`, and the upstream then refuses what follows a rejection. The follower treats that as a gap, and tries again until its own recheck evicts the transaction, or for six blocks. Without that bound, a follower without an application would block its client until the expiry.
The first version lost an accepted transaction behind a rejected one that had never been accepted, as a second test showed. Such a batch is now repeated without the token.
Ending every forwarded batch at a rejection would have cost a round trip for each invalid transaction. A leaver that forwards through the peer protocol has no such header, and keeps the bug.

That design left variants, and [was replaced](bug-rejected-entry-disables-resend-order.md).

**Test.** `rejected_accepted_transaction_holds_back_the_later_ones_until_it_is_evicted`.
