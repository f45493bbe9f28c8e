# A large transaction was refused beside many small ones

**Found by** an independent test of the admission fixes, by a model. Beside 80 clients with transactions of 2 KB, four of five submissions of 64 KB got 429.

**Cause.** The small ones kept the backlog just above the window, and the second bound was too close to that for a large one, whatever its lifetime.

**Fix.** [The second bound](bug-light-client-refused.md) is the measured rate over half of the lifetime. Clients at their equal part cannot use that room, so it stays free.

**Tried in vain.** Where a block holds one transaction, the rate of 6 blocks is too noisy: [large transactions expired](bug-accepted-large-expire.md) in 12 of 12
seeds. The measurement therefore omits one transaction of the submitted size for each block, and one transaction may cross the window.

**Test.** `large_transaction_of_an_idle_client_is_served_beside_many_small_ones` in `crates/sim/tests/simulator/admission.rs`.
