# One stale endpoint made an outcome pending for good

**Found by** an independent test, by a model.

**Symptom.** Beside a follower that was stuck in epoch 0, `outcome` printed `pending` in run after run, for a final transaction and for an expired one.

**Cause.** The first verified header started a grace period of 2 s. The stale one needed no handover, and the current ones needed ten in sequence.

**Fix.** The grace period now covers only the wait for a response. While the best header is older than a default wait, the search also waits for each response whose keys are
still being downloaded. Extending the period with each verified handover was rejected: it fails if a single handover takes over 2 s, as one of 790 KB does on a slow link.

**Cost.** If no endpoint has a recent block, one that claims an epoch and withholds its proof delays `pending` by a request timeout.

**Test.** `a_stale_endpoint_does_not_win_while_the_handovers_of_a_current_one_arrive`, and its counterpart in `epochs.test.ts`.
