# One client could hold every stream

**Found by** reading, by a model.

**Symptom.** By the code, one address with 12,000 streams got every other subscriber and follower refused.

**Cause.** `max_streams` was first come, first served.

**Fix.** Streams use the budget of waits, whose reserve of a sixteenth only light clients get.

**Cost.** Up to 750 more streams, of 10 KB each.

**Test.** `client_that_holds_all_streams_leaves_some_for_a_light_one`.
