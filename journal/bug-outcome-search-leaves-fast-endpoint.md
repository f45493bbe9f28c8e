# The Rust outcome search leaves a fast endpoint for a slow one

**Open. Found by** an independent test of the latest fixes, by a model. The first endpoint's proxy answered 503 above a limit of concurrent block requests, and the second took 1.5 s for each block.
The answer is late, not wrong. TypeScript is not affected. It is a regression from [leaving an endpoint that refuses part of a batch](bug-downloads-stay-in-slow-start.md).

| Search of 93 blocks | Before that change | Now |
|---|---|---|
| Limit 10, 80 ms for each block | 5.5 s | 20.2 s |
| Limit 6, 20 ms | 3.6 s | 19.2 s |
| Limit 16, 80 ms: no refusal | 1.4 s | 1.4 s |

**Cause.** `prefetch_blocks` stays only if at most half of a batch is refused, and their number times the batch's duration is within the probe delay.
It never compares the speed of the next endpoint, so it repeats the change at each batch. No further fix was tried.

**Test.** `a_fast_endpoint_that_refuses_part_of_a_batch_is_not_left_for_a_slow_one` in `crates/client/tests/client/outcome.rs` is expected to fail.
It refuses 10 of 16 blocks, as in the second row. Its search takes 3 s, and under 0.2 s without refusals.
