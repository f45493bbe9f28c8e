# The TypeScript client depended on the application's `fetch`

**Found by** an independent test of the clients, by a model.

| Trigger | Result |
|---|---|
| A wrapper of `fetch` that copies its options, and two silent names | Submissions failed after 16 s beside a healthy endpoint |
| A minified bundle that contains undici, and two silent names | The same |
| Node.js 26 with a global `Agent` of undici 5 or 6 | Every request failed |

**Cause.** The client [copied the global dispatcher](bug-typescript-lookups-inside-fetch.md) through class names and private fields. That had caused two bugs before, and an option
of `fetch` cannot both survive a wrapper's copy and yield to the wrapper's own dispatcher.

**Fix.** The copy is gone. The client wraps `dns.lookup`, and intercepts only the name of its own request, in that request's asynchronous context. The first two cases take 0.3 to 1.2 s.

**Rejected on paper.** Intercepting every lookup of an endpoint's name needs no context, but could drop a lookup that the application waits for.

**Tests,** in `clients/typescript/test/failover.test.ts`: "a wrapper of fetch that copies its options also shares lookups" and "the application's own lookups of an endpoint are not shared".
The other two cases need further packages, and ran only as scripts.

**Cost.** Up to Node.js 22, `AsyncLocalStorage` enables promise hooks for the whole process: an empty `await` loop took 4 to 7 times as long, in one run each. An application that later replaces `dns.lookup` without calling it goes without the shared lookup.
