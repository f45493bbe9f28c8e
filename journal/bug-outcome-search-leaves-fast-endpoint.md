# The Rust outcome search left a fast endpoint for a slow one

**Found by** an independent test of the latest fixes, by a model. The first endpoint's proxy answered 503 above a limit of concurrent block requests, and the second took 1.5 s for each block.
The answer is late, not wrong. TypeScript is not affected. It is a regression from [leaving an endpoint that refuses part of a batch](bug-downloads-stay-in-slow-start.md).

| Search of 93 blocks | Before that change | After it |
|---|---|---|
| Limit 10, 80 ms for each block | 5.5 s | 20.2 s |
| Limit 6, 20 ms | 3.6 s | 19.2 s |
| Limit 16, 80 ms: no refusal | 1.4 s | 1.4 s |

**Cause.** `prefetch_blocks` repeated refused blocks one at a time, so it left the endpoint unless they were few. It did so again at each batch.

**Fix.** The number of blocks that were served shows what the endpoint accepts. The refused ones are repeated in up to three batches of that size.
An endpoint that serves under a quarter is still left, and gets batches of that size if the search returns to it.

**Tried in vain.** Shrinking the batches after every refusal. With refusals that do not depend on the concurrency they shrank until one was refused whole, and the search left.

**Test.** `a_fast_endpoint_that_refuses_part_of_a_batch_is_not_left_for_a_slow_one` refuses 10 of 16 blocks, as in the second row. The table was not measured again.
