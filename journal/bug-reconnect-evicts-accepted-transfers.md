# A reconnection to the application evicted every accepted transfer

**Found by** an independent test, by a model. After one reset of its connections, the pool fell from 45 transfers to 0.

**Cause.** Each handshake started a recheck. Only a Commit resets the check state, so the same process rejected each transfer for its used nonce.

**Fix.** Without a child, and unless Info shows another height, the node sends no check until the next Commit if accepted transactions wait.

**Cost.** New submissions then wait for one block, and get 429 after 2 s.

**Test.** `reconnection_to_the_same_process_evicts_nothing` in `crates/application/tests/application/submissions.rs`.
