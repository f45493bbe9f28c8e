# A batch of old transactions passed on entries after `overloaded`

**Found by** an independent test, by a model. Three batches with 4,000 old transactions each took all of `max_waits`. About 3,800 entries got 429, and the 50 new ones behind them became final.

**Cause.** Each old entry took a wait and a search of its own, after the new entries had gone to the pool.

**Fix.** One search serves all entries whose expiries are within 125 s, and takes no wait. The late entries share one wait. A failed search before a submitted entry is `timeout`. Searching before the submission would keep the 429, but delay the new entries by up to 5 s.

**Cost.** None measured: an old proof takes a median of 47 and 50 ms, against 50 and 51.

**Test.** `old_transactions_of_a_batch_need_no_waits_and_each_gets_its_own_answer` and `damaged_block_leaves_unknown_only_the_old_transactions_that_it_could_hold` in `crates/api/tests/server/outcomes.rs`.
