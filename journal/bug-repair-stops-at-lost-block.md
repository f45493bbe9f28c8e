# One block that no upstream had prevented the repair of the rest of its range

**Found by** an independent test, by a model. An archive lost a segment whose first blocks the validators had pruned, and repaired none of the other 468.

**Cause.** Each attempt asked for a damaged range from its first height, and the stream ends at the first height that the upstream lacks.

**Fix.** After such a failure, a second stream begins at the upstream's `earliest_height`, or else at a random later height of the range. That needs no state, and no trust: every attempt still begins at the first height.
Skipping one height at a time would cost a request for each lost block, in every attempt. A validator's repair from its peers already went on to other heights after a timeout.

**Cost.** One more request for each damaged range and attempt. Behind a long gap that is not pruning, or through a peer's gateway, the last few blocks take about as many attempts as the gap has heights.

**Test.** `repair_resumes_above_a_height_that_the_upstream_lacks`.
