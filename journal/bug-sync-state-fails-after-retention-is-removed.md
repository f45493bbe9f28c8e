# After `retain_blocks=all`, `sync-state` of a follower failed at height 1

**Found by** an independent test, by a model, on a chain that had pruned before.

**Cause.** Only a numeric retention was lowered to what the sources offer.

**Fix.** No retention counts as the largest one.

**Test.** `follower_starts_from_a_validator_after_the_retention_is_raised_or_removed`.
