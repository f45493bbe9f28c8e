# The TypeScript client kept an endpoint's old address for good

Found by an independent test of the clients, by a model. With lookups of 0.6 s, one endpoint down and the other moved, 15 of 15 calls went to the old address.

**Cause.** [Abandoned lookups are dropped](bug-typescript-lookups-inside-fetch.md). A request that uses the previous addresses ends before its queued lookup starts, so that lookup was dropped every time.

**Fix.** Only the lookup of a name without previous addresses is dropped. The second call now succeeds.

**Rejected on paper.** Forgetting the addresses of a dropped lookup would fail a healthy endpoint while the name servers are silent.

**Test.** "a queued lookup replaces the previous addresses after its request" in `clients/typescript/test/failover.test.ts`.

**A regression.** With silent name servers, those lookups delayed the exit of a program with eight endpoints by 79 s, as a second independent test found. While no request is
pending, the next one now starts from a timer that does not keep the process alive. That leaves the running lookup, 9 s. The test is "the process can exit before a queued lookup of known addresses".
