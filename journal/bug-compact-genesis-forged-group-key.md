# A forged group key verified under the true chain id

**Found by** an independent test, by a model.

**Symptom.** A node served a compact genesis with its own keys, and one validator without a `digest`. All clients then accepted a block that the node had signed alone.

**Cause.** A missing input of the chain id skipped the comparison.

**Fix.** Every reader refuses such a genesis. Forged vote keys beside true digests had the same effect at levels preliminary and saved, and could move the client's
clock correction. They now prove nothing: see [genesis-trust](genesis-trust.md).

**Cost.** A genesis with only vote keys no longer works. With a compact one, levels preliminary and saved of epoch 0 need one download, or offline the complete genesis.

**Test.** `a_genesis_that_cannot_be_checked_is_refused`, `forged_vote_keys_in_a_compact_genesis_prove_nothing`, and their counterparts in `genesis.test.ts`.
