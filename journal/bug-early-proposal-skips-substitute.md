# An inactive validator's early proposal skipped its substitute's view

**Found by** an independent review of the code, by a model, and then shown in the simulator: every turn of the faulty validator was skipped, although a correct one proposed in it.

**Cause.** More than three views ahead of the root, the schedule is the plain rotation, so the proposal of the validator in turn was stored. When the view came and belonged to a substitute,
that proposal still counted as the view's complete and unacceptable one, which is a reason to skip at once.

**Fix.** A proposal that arrives before its view counts only once its proposer is the scheduled one in that view. It stays stored, since validators with another root may prepare it. Testing the schedule for
every proposal was rejected on paper: a late change of the root would then shorten the timeout of a validator that has already voted.

**Test.** `early_proposal_of_an_inactive_validator_does_not_skip_the_view_of_its_substitute` in `crates/sim/tests/simulator/signed_input.rs`. **Cost.** None.
