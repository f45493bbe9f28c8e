# The bridge handled one transfer for each round trip

**Found by** an independent test, by a model.

**Symptom.** A paid transfer that was resent 40 times a second delayed the next payout by over 80 s, at a round trip of 100 ms.

**Cause.** The bridge looked up each signed transfer's result in turn, and before it tested the nonce.

**Fix.** It skips paid nonces, and looks up 128 results together. Payouts keep the order of the block.

**Cost.** Up to 128 connections to one endpoint.

**Test.** "the bridge looks up a block's results together, and none for a paid nonce" in `results.test.ts`.
