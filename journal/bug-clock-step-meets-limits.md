# A halt after a step of the clocks met every limit on rounds

**Found by** an independent test of the harness, by a model. All clocks were 60 s ahead for 3 s, and 32 of 40 slots had no block. `max_timeouts = 0` was met.

**Cause.** A round ended with the first block of at least its slot, which had been final long before. Its latency was negative.

**Fix.** With an injected lead of the clocks, such a round is a timeout. Likewise, a block from before an outage is no recovery. Shifting the slots by the offset was rejected: the record only bounds when each validator applied it.

**Test.** `block_that_fast_clocks_finalized_earlier_completes_no_round`.

**Cost.** A run in which t clocks stay ahead by more than the latency has only timeouts, although its chain runs.
