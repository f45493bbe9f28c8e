# A client that held nothing got 429

**Found by** an independent test of the HTTP API, by a model. Beside 60 heavy addresses, a client with one small transaction at a time was refused up to 70% of the time.

**Cause.** A heavy client with nothing pending passed the test for an equal part whatever the size of its transaction. A few dozen kept the backlog at an undocumented second bound,
which then refused everybody.

**Fix.** The equal part counts the new transaction, and has no second bound. Without a further rule, a transaction above the equal part could never pass a flood of small ones, so it is
accepted if it fits beside all clients but the heaviest.

**Cost.** Beyond the window, many clients with large transactions are refused earlier.

**Test.** `light_client_is_served_beside_many_heavy_ones` in `crates/sim/tests/simulator/admission.rs`.
