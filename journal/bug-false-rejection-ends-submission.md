# One lying endpoint ended a submission that became final

Found by an independent test of open leads, by a model. One endpoint answered `invalid_request`, and the other's connection was reset once.
Both clients gave up after 0.1 s, and the transaction was included.

**Cause.** A connection error or an invalid answer did not count as a reason to retry, so one unverified rejection decided.

**Fix.** A submission ends early only if every endpoint rejects it. TypeScript checks the payload's size itself, as Rust does.

**Tests.** `one_rejection_does_not_end_the_retries_*` in `crates/client/tests/client/identity.rs`, and the like in
`clients/typescript/test/failover.test.ts`. "submit accepts no proof of another transaction" had required the early end, and now requires
it only once both endpoints reject.

**Cost.** While an endpoint is down, a transaction whose expiry is too far ahead fails at the timeout instead of at once.
