# TypeScript timeouts stopped working after a garbage collection

Found by an independent test of the clients, by a model. On Node.js 20 and 22 a silent stream was never left, the bridge stopped paying,
and a program that had left its loop did not exit.

**Cause.** With `redirect: "error"`, `fetch` lets its internal request be collected once the header has arrived. The abort signal then
reaches nothing, and every timeout was only an abort.

**Fix.** `redirect: "manual"`, which follows no redirect either. Independently, the reader of a body watches the signal and cancels the body.

**Tests.** The four with "garbage collection" in their names, in `clients/typescript/test/failover.test.ts`. They force collections.

**Cost.** None. A redirect is reported as `http_307` or the like.
