# A stream alternated between a refusing and a frozen endpoint

Found by an independent test of the clients, by a model. The bridge left two faulty endpoints 44 times each in 30 s, and never tried the two healthy ones.

**Cause.** After a refusal the stream took the next endpoint, which was frozen. After a freeze it took the first to answer a probe, which
was the refusing one. Rust had the same rule, and its requests for a late height hid it.

**Fix.** A stream visits every endpoint before it returns to one. Forgetting the visits at each delivered block was rejected, because an
endpoint could then send one block for each visit.

**Tests.** `does_not_alternate_between_a_refusing_and_a_frozen_endpoint` in `crates/client/tests/client/follow.rs`, and the like in
`clients/typescript/test/failover.test.ts`.

**Cost.** With few endpoints, a stream may pass frozen ones before it returns to one that has recovered.
