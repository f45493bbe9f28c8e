# One endpoint's silent name server kept the TypeScript client from all endpoints

Found by an independent test of the clients, by a model. The bridge paid nothing in 60 s, and left each healthy endpoint with a timeout.

**Cause.** Node.js runs two lookups at a time, and an abort cancels none. A request and its probe took both for 10 s, and each round queued more.

**Fix.** The requests to an endpoint that has not answered for 5 s first wait for one shared lookup. It is skipped behind a proxy
dispatcher, which resolves names itself. An own dispatcher would need no second lookup, but would ignore the application's proxy.
The commands no longer wait for such a lookup when they exit.

**Test.** "the requests to a name whose server is silent share one lookup" in `clients/typescript/test/failover.test.ts`. The commands'
exit has no test, because it needs a private `resolv.conf`.

**Cost.** One more lookup after each pause. Two silent names still take both turns. The test "two names whose servers are silent do not block a
healthy endpoint" shows that as a `todo`, with a mock of the two turns. With a third turn it passes in 0.7 s.
