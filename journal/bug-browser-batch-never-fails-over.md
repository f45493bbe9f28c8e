# In a browser, `submitBatch` never left a validator without a quorum

**Found by** an independent test, by a model, in Chromium. It was a regression of [another fix](bug-browser-resend-hides-accepted-batch.md).

**Symptom.** All 28 resends of a batch returned `timeout` from a validator that was cut off after it had accepted the batch.

**Cause.** The node replaced each refusal with `timeout`, which made the response a 200. A client fails over only after an error for the whole request.

**Fix.** If every entry was refused before that replacement, the whole request gets 504. An overload keeps its 200, since a client that moved on could lose its order.

**Cost.** The new transactions of such a batch are unknown, where they were refused.

**Test.** `browsers_copy_is_not_refused_after_the_original_has_ended`, which had expected the 200.
