# `watch` never connected while name resolution took over 2 s

Found by an independent test of the clients, by a model. With the first name server down, each lookup took 5 s. `submit` worked, and `watch` printed nothing.

**Cause.** Opening a stream had the heartbeat timeout of 2 s, at every attempt. TypeScript had the same.

**Fix.** Rust allows the request timeout. TypeScript's is only 4 s, so it doubles the limit after each timeout, up to 16 s, and counts a
stream's lag only once the stream is open. Probes still detect a frozen endpoint.

**Tests.** `opening_a_stream_may_outlast_the_heartbeat_timeout` in `crates/client/tests/client/follow.rs`, and the like in
`clients/typescript/test/failover.test.ts`.

**Cost.** A stream whose only endpoint has lost its request reconnects later.
