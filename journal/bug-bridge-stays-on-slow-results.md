# One endpoint with slow results held the bridge back

**Found by** an independent test, by a model.

**Symptom.** An endpoint answered each result after 3.5 s, and served all 20 of them although three others had them.

**Cause.** Results had no hedge in TypeScript, and no race in either client.

**Fix.** They use the clients' `download` function. A result may wait for the chain, so its duration moves no client by itself, and a competitor in a race may not wait. Otherwise
every wallet would keep changing the endpoint of its submissions, and lose their order.

**Cost.** One more lookup after 8 to 64 slow ones.

**Test.** "results leave an endpoint that is slow, but within its timeout" in `results.test.ts`.
