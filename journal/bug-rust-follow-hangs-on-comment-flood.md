# A flood of comments hung the Rust client's stream

**Found by** an independent test, by a model.

**Symptom.** An HTTP/2 endpoint sent only comments, in small frames. `next_finality` never returned, and the caller's own timeout never fired.

**Cause.** The read loop yielded only when a chunk was pending, and another thread kept refilling the window. Each chunk also rescanned the partial line.

**Fix.** The loop yields after each chunk, and scans each byte once. `consume_budget` was rejected, because an exhausted budget also starves the probes in the same `select!`.

**Cost.** One turn of the scheduler for each chunk.

**Test.** `comment_that_is_ready_lets_other_futures_run`.
