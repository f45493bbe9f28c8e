# A compact genesis let a dealer deceive a verifier that required every handover

**Found by** an independent test, by a model, on real processes.

**Symptom.** A dealer that had kept the group secret put its own vote keys into a compact genesis with the true chain id. `verify --require-every-handover --level saved` then accepted a block that no validator had seen, as did both clients.

**Cause.** The chain id covers the group key of a compact genesis, so level full needed no check of its vote keys, and neither did the first handover. The option exists to distrust exactly that key.

**Fix.** With the option, unchecked vote keys prove no level and no handover. A client downloads the complete genesis once, and an offline verifier refuses.

**Not fixed.** Without the option such a client still trusts the group key, as a `GroupVerifier` does, and the manual now says so. A download by default would cost every new wallet 1.8 MB with 1,000 validators at share width 6,
which is what the compact genesis exists to avoid. A chain from `dkg` has no dealer, and `compact-genesis` writes only checked vote keys.

**Tests.** `a_dealer_forges_nothing_through_a_compact_genesis_if_every_handover_is_required`, `commands_that_require_every_handover_skip_none`, and `genesis.test.ts`.
