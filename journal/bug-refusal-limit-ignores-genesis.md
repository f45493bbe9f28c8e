# The check demanded refusal within 3 s for every genesis

**Found by** an independent test of the harness, by a model.

**Symptom.** With 4 s blocks the validators refused after 5.0 s, within the promised 6.5 s, and the run reported a broken P5.

**Cause.** The limit was a constant.

**Fix.** It is G, from the formula of the staleness check. A halt is never shorter than G either.

**Test.** `refusal_is_due_after_the_bound_of_the_genesis`, `gap_within_the_bound_of_a_distant_network_is_no_halt`.

**Cost and alternatives.** None with the default genesis.
