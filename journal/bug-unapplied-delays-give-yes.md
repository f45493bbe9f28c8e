# A verdict named delays that nothing had applied

**Found by** an independent test of the harness, by a model. With `network.inject = false` on one machine, a p99 of 60 ms gave "yes" for links of 600 ms.

**Cause.** The delays of a real network were taken on trust.

**Fix.** Such a result does not count if it comes from one host, or if its p50 is below the floor of the stated links. Refusing the run was rejected, since it is a valid way to measure without delays.

**Test.** `real_network_counts_only_if_it_can_have_had_the_stated_delays`.

**Cost.** None. Several hosts whose links are faster than stated still pass if other work keeps the p50 above the floor.
