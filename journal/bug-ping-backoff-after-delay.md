# Refusals for a minute after a period of high delay

**Found by** an independent test of the core protocol, by a model.

**Symptom.** After 100 s with 15 s of delay, and the loss of f validators, finality resumed. Validators that saved every block refused requests for up to 90 s more.

**Cause.** Readiness needed a ping that was at most 2.8 s old. A ping to a dead witness was repeated only after twice the measured round trip, and only a
response changed that measurement.

**Fix.** Readiness does not depend on pings any more: see [K1](bug-k1-stale-ready-after-clock-correction.md). Its nonces travel with the votes,
and so share their failover. The same stale measurement set the timeouts of surveys, so a ping is also repeated with every fourth new view.

**Test.** `validators_are_ready_with_the_first_timely_blocks_after_a_long_delay` in `crates/sim/tests/simulator/nonces.rs`. **Cost.** None.
