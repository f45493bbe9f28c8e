# Name servers still stopped the TypeScript client

**Found by** an independent test of the clients, by a model. 0.3.0 has all three.

| Trigger | Result |
|---|---|
| An endpoint and its name server fall silent during use | 697 of 2,400 submissions failed at the healthy endpoints, for 64 s |
| The first server of `resolv.conf` is down, so a lookup takes 5 s | Every request timed out, and the bridge paid nothing |
| A search domain answers SERVFAIL beside a silent name | All endpoints waited for 20 s |

**Cause.** The [shared lookup](bug-typescript-dns-outage-blocks-failover.md) only guarded `fetch`, which then made its own for each new connection. Those were
neither counted nor kept. In the third case, the direct query stopped where `getaddrinfo` goes on.

**Fix.** The client copies the global dispatcher with a `lookup` of its own, so each name has one lookup at a time, and its last result serves while that is slow.
This replaces the guard and [its second timeout](bug-typescript-resolves-each-name-twice.md), which let a request take 8 s.

A second independent test found three bugs in that fix, each now with a test. The dispatcher of undici 8, and so of Node.js 26, was taken for a proxy. Abandoned lookups
delayed the exit by 10 s each. The dispatcher that a wrapper of `fetch` supplies was overridden; a wrapper that copies its options then went without the shared lookup. A [hook of `dns.lookup`](bug-typescript-dispatcher-copy.md) has replaced the copy.

**Rejected on paper.** Counting idle connections guesses at the pool's state. Dialing an address directly loses the fallback between a name's addresses.

**Cost.** The copy reads two private fields of undici's `Agent`. If a version lacks them, the client uses the global dispatcher unchanged, and the tests fail.
A changed address is missed for as long as its lookup takes over 0.2 s.

**Tests,** in `clients/typescript/test/failover.test.ts`: "a name server that falls silent during use takes one thread", "a lookup that outlasts one request serves the next"
and "a silent name does not block one that resolves through a search domain".
