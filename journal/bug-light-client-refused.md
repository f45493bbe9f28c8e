# A client that held nothing got 429

**Found by** an independent test of the HTTP API, by a model. Beside 60 heavy addresses, a client with one small transaction at a time was refused up to 70% of the time.

**Cause.** A few dozen heavy clients kept the backlog at an undocumented second bound, a multiple of the window, which then refused everybody.

**Fix.** The second bound is what the blocks really take from this validator in half of the transaction's lifetime, [up to 8 s](bug-moving-overload-expires.md). Only clients below an equal part
of the window use it. That measurement lags a burst, and a falling estimate can leave the backlog above both bounds. So light clients also have a reserve
with its own account.

**Tried in vain.** Exempting a whole equal part from any bound [let too much in](bug-successive-bursts-expire.md). Exempting an eighth of one, with a
bound of 1.25 windows, still refused a client with several small transactions pending, and [large ones](bug-large-transaction-starved.md).

**Cost.** One byte in each entry of the pool.

**Test.** `light_client_is_served_beside_many_heavy_ones` in `crates/sim/tests/simulator/admission.rs`, and the unit tests of `crates/protocol/src/data/admission.rs`.
