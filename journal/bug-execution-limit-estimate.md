# The limit on execution started unlimited, and mistook a fixed cost

**Found by** independent tests, by a model. A first burst of 6,500 transactions of 10 ms each made validators answer 503 for 19 s. And an application that took 420 ms for every block with transactions drove the limit to 1.

**Cause.** Only two slow blocks set a limit, but blocks are final before they execute. Only blocks of at most one transaction measured the fixed cost.

**Fix.** The limit starts at 64. Until it first falls, a block in time raises it by its cost beyond the overhead, so an application that takes 10 µs for a transaction has 4,539 after one block and 39,500 after two.
The fixed cost is the least intercept of the lines through two of the last 32 blocks. The least one is taken because a stall or costlier transactions would otherwise double the limit.

**What failed.** With the initial limit alone, an application whose empty blocks take 450 ms refused 192 of 5,000 transactions, since a pool of five blocks refused at once. That now only ends the credit.

**Cost.** The first burst after a start of the process has one or two small blocks.

**Still open.** A burst that is far costlier than the transactions before it meets their limit. Only `max_block_gas` bounds that.

**Tests.** Those of `crates/protocol/src/execution/budget.rs`.
