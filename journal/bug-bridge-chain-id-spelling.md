# The bridge skipped every transfer if its genesis spelled `chain_id` with `0x`

Found by an independent test of the clients, by a model. The bridge paid nothing, logged nothing, and moved its checkpoint.

**Cause.** The signed message held the text of `chain_id`, not its value.

**Fix.** It holds lowercase hex without a prefix. The bridge also accepts the other spellings, because the chain may hold unpaid
transfers that 0.3.0 signed that way.

**Test.** "a transfer's signature covers the value of the chain id, not its spelling" in `clients/typescript/test/bridge.test.ts`.

**Cost.** A forged transfer takes four signature checks, [which must be cheap](bug-bridge-falls-behind-other-custodian.md). Any other payload takes none.
