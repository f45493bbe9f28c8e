# A `ready` validator reported a negative margin

**Found by** an independent test of the core, by a model. One of seven validators reached only one peer, and 38 of its 503 `ready` statuses had a negative margin.

**Cause.** The surveys omitted it. The margin was then raised to 0 only with the prepare proof of the latest block, which a validator lacks if the block's preliminary certificate arrives first.

**Fix.** It is raised whenever the validator is ready, and the latest preliminary certificate names the voters in place of that proof. The fix costs nothing.

**Test.** `ready_validator_without_a_prepare_proof_has_no_negative_margin` in `crates/sim/tests/simulator/margin.rs`. The cut alone did not show the bug in the simulator, so the test drops the proofs and surveys.
