# A node with a slow clock rejected the next nonce

**Found by** an independent test, by a model. A follower that was 100 ms from its upstream, with a clock 0.3 s behind, did so in 10 of 10 rounds. It was a gap in [the fix for the next nonce](bug-next-nonce-rejected-after-failover.md).

**Cause.** The slot of a request's arrival came from the wall clock and the node's last block, and both named the previous slot.

**Fix.** The time of arrival is also at least the last block's slot, plus the monotonic time since its publication, plus 300 ms. The margin is 1 s if the clock is provably behind. A margin of 1 s for all would cover every ready validator, but then each endpoint would hold each rejection for a second, and a client needs the rejections of all its endpoints.

**Cost.** The mean time of a rejection rose from 4 to about 100 ms. A node that lags by over 300 ms, and whose clock is behind by less than that lag, can still reject the next nonce.

**Test.** `a_slow_clock_does_not_lower_the_bound_of_the_final_slots` in `crates/api/src/clock.rs`.
