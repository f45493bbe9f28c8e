# The outcome search waited out whole timeouts at frozen endpoints

Found by an independent test of the clients, by a model. With the first 16 of 49 validators frozen, `never_included` took 14 s in Rust and
9 s in TypeScript.

**Cause.** Silent endpoints held every slot of the search for the highest header. The lookup before it bypassed the failover in TypeScript,
and in Rust waited for the frozen endpoints after all others had answered 404.

**Fix.** A request frees its slot after the probe delay, and the search spreads over the list as the probes do. TypeScript's lookup fails
over, and Rust's search starts beside a late lookup. `pending` still waits 2 s for silent endpoints: dropping them sooner would let a near,
stale endpoint outrun a distant, honest one.

**Tests.** `frozen_endpoints_do_not_hold_up_the_outcome` in `crates/client/tests/client/liveness.rs`, and the like in
`clients/typescript/test/failover.test.ts`.

**Cost.** More concurrent requests while endpoints are silent.
