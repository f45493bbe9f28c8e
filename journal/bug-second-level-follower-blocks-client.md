# A follower of a follower refused a client until its rejected transactions expired

**Found by** an independent test, by a model, on real processes. It was a regression of [the strict batches](bug-rejected-entry-disables-resend-order.md).

**Symptom.** After `[too cheap, too cheap, valid]`, 41 of 50 valid transactions of that address got 503.

**Cause.** The follower resent a skippable entry in a batch of its own, which is not strict. Its upstream, also a follower, reported a rejection only to a strict batch, and otherwise `syncing`.
So the entry never left the stream, and each failure of its batch ended the requests behind it.

**Fix.** A follower reports a rejection to every other follower. One of release 0.5.0 still answers `syncing`, so the batch after such a failure is strict and has the later entries too.
The failure of a batch that is not strict counts only for the requests with an entry in it. A strict batch is always safe for the order.
Removing the entry after `syncing` was rejected on paper: an outage would then empty the pool of all unknown transactions.

**Cost.** After a failure, one more round trip before rejected entries share a batch.

**Test.** `rejection_is_reported_to_a_follower_also_if_its_batch_is_not_strict` and `skippable_entry_that_is_refused_without_a_rejection_does_not_block_a_later_request`.
