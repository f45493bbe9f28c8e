# The outcome search never finished behind a proxy's rate limit

Found by an independent test of the clients, by a model. With HAProxy at 100 requests a second, every search failed with `http_429`.

**Cause.** The search retried only the API's own `overloaded`, and only for blocks. Any other error among 250 requests ended it.

**Fix.** It retries blocks and certificates after a connection error, any 429, and a proxy's 502 to 504. The first version missed the
request for the latest height, which an independent test of the client fixes, by a model, then found.

**Tests.** `a_search_outlasts_the_rate_limit_of_a_proxy` and `a_search_that_begins_during_a_rate_limit_outlasts_it` in `crates/client/tests/client/outcome.rs`, and the like in
`clients/typescript/test/failover.test.ts`.

**Cost.** A search that no endpoint can serve fails after 10 s in Rust and 15 s in TypeScript, if one endpoint is down.
