# `epoch propose` wrote a change for the epoch that had just ended

**Found by** an independent test of the procedures, by a model. Just after a handover, the command exited with 0, and no validator could approve its file.

**Cause.** It took the epoch from `/v1/change`. The `ceremony` thread publishes that after it has evaluated the blocks, so it lags behind `/v1/status`.
`epoch approve` had the same mistake. A change that is proposed while another is ready is equally useless, since nothing replaces a ready one.

**Fix.** Both commands wait until `/v1/change` has the epoch of `/v1/status`, and `propose` also until no change is ready. After 30 s and 10 block intervals they fail, and name the cause.

A 503 from `/v1/change` during the lag was rejected: `epoch status` must still answer on a node that cannot evaluate a damaged block, and nodes of 0.5.0 would keep the bug.

**Test.** `proposal_during_a_handover_is_for_the_next_epoch`.
