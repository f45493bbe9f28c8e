# Busy clients held all of `max_request_bytes`

**Found by** an independent test, by a model. Beside 16 clients with full batches, a light one got 429 for nine submissions in ten.

**Cause.** Eight waiting batches filled the limit, and the next request was refused whoever sent it. `max_waits` had the same flaw.

**Fix.** A client must leave eight times its own amount free, up to a reserve: a quarter of `max_request_bytes`, and a sixteenth above `max_waits`. A fixed size for light requests would let many requests of that size fill the reserve. Now 0 of 46 are refused. Streams and connections still go to whoever comes first.

**Cost.** Six full batches wait at once instead of eight. The busy clients had 54,434 accepted, as before.

**Test.** `waiting_batches_leave_request_memory_for_a_light_client` and `client_that_holds_all_waits_leaves_some_for_a_light_one` in `crates/api/tests/server/outcomes.rs`.
