# A retried submission alternated between two refusing endpoints

**Found by** an independent test, by a model, on real processes. It was a regression of [the retry budget](client-retry-budget.md), in Rust only.

**Symptom.** One endpoint answered 503, and another 429. The third was healthy, but had once given each answer. `submit` failed after 30 s, with 33 requests at each of the first two.

**Cause.** The next endpoint was the one with the oldest refusal of the kind that had just arrived. An endpoint that always refused in the other way had none, so it always came first.

**Fix.** The endpoints are ranked by their last refusal of any kind.

**Test.** `endpoints_that_refuse_in_different_ways_hide_no_other`.
