# A restarted validator refused requests for 45 s with one link down

**Found by** an independent test of the core protocol, by a model.

**Symptom.** It voted and saved every block, and was not ready until the next flat survey.

**Cause.** The survey waited 3.8 s for a region that its origin could not reach. That loosened the bound on the cluster's time by more than the freshness
that `ready` demanded of a slot.

**Fix.** Readiness follows from the validator's own nonce in a block, and no longer depends on that bound. The survey is unchanged: ending it at t nonces
would drop the slow validators whose answers the restart rule may need.

**Test.** `restarted_validator_is_soon_ready_with_one_link_down`: 42 s before, and at most 7 s after.

**Cost.** None. The wait of 3.8 s remains part of such a start.
