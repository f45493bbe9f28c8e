# An application at the height before the first block was refused

**Found by** an independent test, by a model.

**Symptom.** An application stored height 999 in InitChain, on a chain with `initial_height` 1000. After a restart before the first block, the node refused it for good.

**Cause.** The handshake accepted only 0 or an executed height.

**Fix.** That height counts as the genesis state, without InitChain. The first block's result verifies it.

**Cost.** None.

**Test.** `application_at_the_height_before_the_first_block_continues_without_init_chain`.
