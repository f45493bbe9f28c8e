# The bridge paid a transfer that had failed

**Found by** an independent test, by a model.

**Symptom.** With a genesis that had the true keys and no `application`, the bridge paid a transfer with the certified code 1.

**Cause.** It took the missing field to mean that the chain has no application, which holds only for a checked genesis.

**Fix.** The client's constructor refuses a genesis that it [cannot check](genesis-trust.md), and the chain id covers the presence of `application`.

**Cost.** None beyond that of the constructor's check.

**Test.** "a genesis that cannot be checked is refused, also by the bridge" in `genesis.test.ts`.
