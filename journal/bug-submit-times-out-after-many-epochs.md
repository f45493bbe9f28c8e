# After about 33 changes, every `submit` of a distant client timed out

**Found by** an independent test, by a model: 36 changes, and endpoints a round trip of 300 ms away.

**Cause.** Each run fetched one handover for each round trip, from epoch 0, within the fixed timeout of the submission.

**Fix.** Both clients [skip the handovers that keep the group key](skipping-handovers.md). Rust's default timeouts start again while handovers are being verified. TypeScript's never aborted an attempt that makes progress.

**Test.** `a_first_proof_skips_the_handovers_that_keep_the_group_key`, and `many-epochs.test.ts`.
