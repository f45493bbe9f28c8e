# `block.max_bytes` was announced to the application, and never enforced

**Found by** an independent test, by a model, with the script `block-max-bytes-is-ignored`. A block had 1.2 MB under a limit of 20,000 bytes.

**Cause.** Only `max_gas` was copied into the chain's genesis.

**Fix.** A new chain's `max_block_bytes` is at most that value, and a value below the least block is refused. An existing chain must keep starting, so its nodes only warn. A change can still raise `max_block_bytes` above it.

**Test.** `blocks_of_a_new_chain_stay_within_the_max_bytes_of_its_application`.
