# The margin counts a validator with irregular syncs (open)

**Found by** the simulator, when a change of timing made `validator_whose_syncs_take_seconds_is_down` fail.

**Symptom.** Each sync of one of four validators takes a random time of up to 2 s. In 32 of 100 seeds that test fails, so its own seed passes by chance. The validator is then missing from `down_validators`.

**Cause.** Not traced, and no fix was tried.

**Test.** `validator_with_irregular_syncs_is_down_in_every_seed` is expected to fail.
