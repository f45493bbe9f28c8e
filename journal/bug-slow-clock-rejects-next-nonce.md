# A node with a slow clock rejected the next nonce

**Found by** an independent test, by a model. A follower that was 100 ms from its upstream, with a clock 0.3 s behind, did so in 10 of 10 rounds. It was a gap in [the fix for the next nonce](bug-next-nonce-rejected-after-failover.md).

**Cause.** The slot of a request's arrival came from the wall clock and the node's last block, and both named the previous slot.

**Fix.** The time of arrival is also at least the last block's slot, plus the monotonic time since its publication, plus 300 ms. The margin is 1 s if the clock is provably behind. A margin of 1 s for all would cover every ready validator, but then each endpoint would hold each rejection for a second, and a client needs the rejections of all its endpoints.

That left a node that lags by over 300 ms, and whose clock is behind by less than that lag: to it, the blocks look recent. So the bound now also uses evidence that needs no wall clock.
A block that covers a nonce of the node did not exist when that was issued, so the chain's time is at most that block's slot plus the nonce's age. A validator takes the bound of its surveys if that is lower.

| Bound, in the simulator with 7 validators and a right clock | Above the true time by |
|---|---|
| The nonces alone | 414 to 498 ms, and 0 after an own proposal |
| With the surveys | 250 ms, their rounding. It grows by 0.5 ms a second until the next survey |

**Cost.** The first fix raised the mean time of a rejection from 4 to about 100 ms. With the second, a follower 700 ms behind rejected 0 of 12 next nonces, against 11. A validator's rejection took 287 ms at the mean, against 325, in one run each on an overloaded machine. A block that was proposed long after its slot lowers the bound of the nonces by that delay, until the next one.

**Test.** `a_slow_clock_does_not_lower_the_bound_of_the_final_slots` and its neighbour in `crates/api/src/clock.rs`, and `ready_validator_bounds_the_lag_of_a_clock_that_hides_late_blocks`. Each step of the follower's simulator checks its bound.
