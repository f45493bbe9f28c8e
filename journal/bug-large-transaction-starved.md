# A large transaction was refused beside many small ones (partly open)

**Found by** an independent test of the admission fixes, by a model. Beside 80 clients with transactions of 2 KB, four of five submissions of 64 KB got 429.

**Cause.** The [first fix for light clients](bug-light-client-refused.md) required such a transaction to fit beside all clients but the heaviest, which it never does among many equal ones.

**Fix.** A client below its equal part is served if the transaction fits into 1.25 windows, or the backlog is below one. Any size below 1.25 windows let 2 of 88
[large transactions expire](bug-accepted-large-expire.md) again.

**Test.** `large_transaction_of_an_idle_client_is_served_beside_many_small_ones` in `crates/sim/tests/simulator/admission.rs`.
It is an expected failure: one of its two seeds refuses 1 of 6, against 6 of 6 before. Real processes refused none.
