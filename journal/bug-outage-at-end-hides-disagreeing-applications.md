# An outage at the end hid applications that had disagreed long before

**Found by** an independent test of an earlier fix, by a model. Its script is `outage-at-end-hides-disagreeing-applications`.

**Symptom.** Two of four applications disagreed, and no result was certified for 10 s. Then f+1 validators were killed for good, and the run exited with 0.

**Cause.** Both checks of the applications read only the final state, and both demand a quorum at the end.

**Fix.** The probes record each `certified_app_height` with its time. If 8 blocks were saved after the highest one was first read, over more than the bound on staleness (3 s by
default), availability is unverified. The saved blocks show the quorum, so no fault is consulted.

| Rejected on paper | Why |
|---|---|
| Recording nodes that are 8 blocks ahead of their certified result | It misses applications that hang |
| The limit for a halt, 10.5 s | The script's stall is shorter |
| 8 blocks without a minimum time | With 10 ms blocks, a correct result can take longer |

A disagreement that starts within those 8 blocks or 3 s of a lasting outage is still not reported.

**Tests.** `results_that_stopped_before_a_lasting_outage_are_unverified`.
