# One slow block cut the block limit to a tenth

**Found by** an independent test of applications, by a model.

**Symptom.** An application took 460 ms for any block with transactions, at 200 a second. After one block that took 300 ms more, blocks shrank from 100 to 10 or 19 transactions, and 27 to 38% of the next 30 s of load got 429.

**Cause.** The [fixed cost](bug-execution-limit-estimate.md) was the least intercept of all pairs among 32 blocks. A stalled block gives 0 with any smaller one, and noise of 30 ms already gives 90 ms too little.
For 32 blocks, every block then counted as slow.

**Fix.** `execution/overhead.rs` pairs each block with the latest one whose count differs by a third, and takes the median of 7 such intercepts. The first slow block in a row is no sample.
A limit that has fallen may double again, since a [target near the overhead](bug-fixed-cost-overfills-blocks.md) would otherwise raise it by only 4% a block.

A model fed the estimator 200 blocks in each of 100 seeds, with a lag of one block, and refused what exceeded a backlog of four. These figures are for both fixes together.

| Duration of a block, at a load of 100 | Refused before | After |
|---|---|---|
| 460 ms | 0.8% | 0.8% |
| Also 300 ms more in each 40th block | 17% | 0.8% |
| Likewise in two blocks in a row | 25% | 0.8% |
| Likewise in a random tenth | 32% | 1.0% |
| 420 ms, and exponential noise of 30 ms | 36% | 3.0% |
| 20 ms, and then 460 ms | 7.2% | 0% |

| Duration of a block, in an overload | Mean before | After |
|---|---|---|
| 1 ms for each transaction | 397 ms | 397 ms |
| Likewise, 30% more or less in each block | 453 ms | 459 ms |
| Likewise, 80% more or less | 745 ms | 761 ms |
| That cost quadruples once | 412 ms | 412 ms |
| It grows by 30% in each of 10 blocks | 443 ms | 478 ms |

**Not built.** The median over all pairs, or the least duration of each count. When transactions become costlier, the smaller blocks take as long as the earlier large ones, and both take that for a fixed cost.

**Still open.** The last row: a gradual rise passes for a fixed cost until the counts vary again. And where the cost of a transaction varies widely from block to block, the cheapest block sets the limit, as before. Only `max_block_gas` bounds that.

**Test.** `stalls_do_not_erase_a_fixed_cost` in `crates/protocol/src/execution/budget.rs`.
