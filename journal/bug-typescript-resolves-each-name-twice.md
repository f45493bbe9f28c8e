# The TypeScript client timed out on lookups of 2 to 4 s

**Found by** an independent test of the clients, by a model. With one of two name servers down, every request of an idle client failed. 0.3.0 answered in 2.1 s.

**Cause.** The [shared lookup](bug-typescript-dns-outage-blocks-failover.md) and the one inside `fetch` ran within one timeout.

**Fix.** Each has its own timeout.

**Test.** "a lookup that fits in the timeout once does not fail the request" in `clients/typescript/test/failover.test.ts`.

**Cost and alternatives.** The first request after a pause still waits for two lookups, and can take twice its timeout if the name is slow and the endpoint frozen.
Using the first request as the shared lookup was rejected: after an abort, `fetch` does not show when its thread is free again.
