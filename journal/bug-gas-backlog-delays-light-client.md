# With a gas limit or a slow application, a heavy client delayed the others by 19 s

**Found by** an independent test, by a model. One address overloaded ten validators, with blocks of 100 transactions by `max_gas`. Up to 8 of a light client's 14 got 429, and accepted ones took up to 19.5 s.

**Cause.** The lanes and the credit knew bytes and `max_transactions_per_second`, but not the application's limits. The only bound was five blocks in the pool of each validator, so the fair admission never held the load back.

**Fix.** The gas and the execution limit now count wherever the cap on the rate does: in a transaction's part of the credit, in the size of a batch, and in the three open blocks of all lanes. A pool of five blocks ends the credit
instead of refusing. Both fair queues charge gas, since by bytes alone a client whose transactions take a block each would leave another one transaction for each block.

**Cost.** A chain at its application's limit sends up to two batches for each region and block, as a capped one does. A source of 0.5.0 does not pace, so the refusal at five open blocks stays.

Two tests in `crates/cli/tests/process/application/limits.rs` expected a 429 for a lone client with batches of 20. Those now only wait, as under a cap. The tests send more, in one batch, and keep their assertions.

**Still open.** Transactions of a whole block's gas that alternate with small ones take a block each. At the start of such a load, 15 of the first 56 small ones were refused.

**Tests.** `overload_of_gas_or_execution_at_all_validators_neither_delays_nor_refuses_a_light_client` and `client_whose_transactions_take_a_block_of_gas_each_leaves_another_its_part` in `crates/sim/tests/simulator/executions.rs`.
