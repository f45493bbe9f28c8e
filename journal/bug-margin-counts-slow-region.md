# The margin counts a slow region of two validators

**Open. Found by** an independent test of the quorum margin, by a model. Of 22 validators in regions 150 ms apart, a region of two was 535 ms from the others, each way.
The margin stayed at 7. After 7 others stopped, 40 of 80 slots had a block, and 28 of 197 submissions got 503. With 150 ms none did.

**Cause.** The peer in the same region supplies the quick reply of the [link test](bug-margin-counts-slow-validator.md).
`is_reply_timely` allows other regions 1,100 ms for a handshake even over an open connection, where the limit should be 833 ms.

**Tried, and not kept.** The sweep took every reply after 833 ms as late, since it repeats such a probe over the open connection.
The test below then met its assertion, and 48 other simulator tests of the margin kept their results. But the margin was mostly 0, although the other 20 validators tolerate 5 failures.
Presumably the two still pass their own link test, and so report 20 failed links each. That test would need the lower limit too, which was not tried.

The table has three simulated seeds for each delay, as seen by a validator outside the slow region. The last two columns are without the change, after 7 crashes.

| One-way delay | Margin | With the change | Blocks in 80 slots | Not ready |
|---|---|---|---|---|
| 150 ms | 7 | 7 | 80 | 0 |
| 400 ms | 7 | 7 | 53 | 0 |
| 450 ms | 7 | 7 | 47 | 0 |
| 500 ms | 7 | 0 to 5, median 0 | 42 or 43 | 2 to 3% |
| 535 ms | 7 | 0 to 5, median 0 | 40 or 41 | 13% |
| 600 ms | 5 | 5 | 35 to 37 | 27 to 32% |

At 535 ms, a validator inside the slow region was not ready for 0, 98 and 100% of the time.

**Test.** `margin_allows_no_quorum_that_needs_a_slow_region_of_two` in `crates/sim/tests/simulator/margin.rs` is expected to fail.

**Later.** One rule for all three cases of delay was tried and not kept. Operators now [drain](drain.md) a validator before they stop it.
