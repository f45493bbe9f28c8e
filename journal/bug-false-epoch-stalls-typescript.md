# A liar without keys held TypeScript's streams and reads for 71 s

**Found by** an independent test, by a model. The first endpoint claimed epoch 2^53 - 1, and served each false handover after 3.5 s. Rust took 1.5 s.

**Cause.** The search descends about 18 levels before the lie shows, each with its own timeout. Single reads had no hedge, and a stream had no timeout while it loaded keys.

**Fix.** Single reads hedge as downloads do, after 10 s by default. After as long, a stream that still loads keys asks two other endpoints, and leaves for one that proves the next height. A timeout would also have ended
an honest search on a slow link. On a chain with fewer than eight changes, the lie now shows in the [first round trip](skipping-handovers.md).

A second test showed that the two were always the same, so two that were down let the liar hold a stream for 61 s. They now rotate through all endpoints.
A single read still has one hedge, so two such liars in a row hold it for 60 s.

**Test.** "reads and streams leave an endpoint that prolongs the search for a false epoch" in `many-epochs.test.ts`.
