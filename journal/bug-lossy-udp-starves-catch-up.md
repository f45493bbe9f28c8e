# Loss of UDP packets starved a catch-up

**Found by** an independent test of the core protocol, by a model.

**Symptom.** With 6 to 20% loss of UDP packets and none of TCP, a restarted validator fell further behind under the ordinary load. One more failure halted finality.
Release 0.3.0, which sent stored blocks over TCP, took 2 s.

**Cause.** The rate for stored blocks fell in every sample with over 4% loss, also if the rate had not caused it, and stayed at 32 KB/s.

**Fix.** A cut to 70% removes a known part of any loss that congestion causes. What remains beyond that is taken as the path's random loss, and only loss above it
causes the next cut. The estimate falls again with each sample that loses less.

**Not built.** A fallback to TCP is quicker where only UDP is lossy, but starves the catch-up where both are.

**Test.** `random_loss_does_not_starve_stored_blocks`, with up to 20% loss. On real processes with 8%, the validator was ready after 9.7 s, in one run.

**Cost.** After the first cut the rate grows by a fifth for each sample, so this catch-up is five times as slow as over a clean TCP path.
