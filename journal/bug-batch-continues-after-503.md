# A batch passed on transactions after an entry with 503

**Found by** an independent test, by a model. A transaction that had just expired got `syncing` or `no_quorum`, and the next one of its batch became final.

**Cause.** A late transaction enters the pool, and the refusal that ended its wait became its result. A follower also turned its upstream's `expired` into `syncing`.

**Fix.** A late transaction in the pool gets `timeout`. So does any entry with a transient code before the last one that was passed on. The [follower's pool](follower-pool.md) fixes the second cause.

**Cost.** None.

**Test.** `late_transaction_in_the_pool_gets_no_refusal` in `crates/api/tests/server/outcomes.rs`.
