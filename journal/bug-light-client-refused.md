# A client that held nothing got 429 (partly open)

**Found by** an independent test of the HTTP API, by a model. Beside 60 heavy addresses, a client with one small transaction at a time was refused up to 70% of the time.

**Cause.** A heavy client with nothing pending passed the test for an equal part whatever the size of its transaction. A few dozen kept the backlog at an undocumented second bound,
which then refused everybody.

**Fix.** A client that stays within an eighth of an equal part, with the new transaction, is exempt from the second bound. The first attempt exempted the whole part, which
[let too much in](bug-successive-bursts-expire.md) and [starved large transactions](bug-large-transaction-starved.md).

**Cost.** The second bound is 1.25 windows, and not 1.5 beside the heaviest client, so clients are refused earlier.

**Test.** `light_client_is_served_beside_many_heavy_ones` in `crates/sim/tests/simulator/admission.rs`.
It is an expected failure: one of its two seeds has 2 refusals, against 41 before. That client has several transactions pending. With one at a time, real processes refused none.
