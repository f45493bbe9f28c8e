# The parameters that InitChain returned were dropped without the promised warning

**Found by** an independent test, by a model, with the script `init-chain-updates-dropped-silently`. A returned gas limit was not in force, and nothing was logged.

**Cause.** The handshake discarded the response.

**Fix.** The node warns for each group that differs from the genesis.

**Test.** `only_values_that_init_chain_changes_count_as_updates`.
