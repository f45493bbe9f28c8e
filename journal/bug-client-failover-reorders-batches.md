# A failover after a 429 reordered a client's batches

**Found by** an independent test, by a model. With two healthy endpoints and an overload, 2,070 of 4,000 numbered transactions became final after a later one.

**Cause.** The first endpoint held a backlog and answered the resend with 429. Both libraries passed the batch to the next endpoint, where it overtook the backlog. In Rust a hedge did the same, and so did a change
of the preferred endpoint by any other request.

**Fix.** An endpoint that has accepted a transaction of `submit_batch`, `submitBatch` or Rust's `submit` gets the later ones until that has expired. Only its failure moves them.

**Cost.** An endpoint that accepts one transaction and then answers only 429 holds these calls for that lifetime. A liar gains nothing, since it could accept and drop everything.
A fixed 10 s would reorder in a stalled chain, and a lookup of the last transaction would add a request to each refusal. Neither was built.

**Tests.** `endpoint_with_pending_transactions_is_left_only_if_it_fails` in `crates/client/tests/client/overload.rs`, and the like in `clients/typescript/test/overload.test.ts`.
