# One endpoint's silent name server kept the TypeScript client from all endpoints

Found by an independent test of the clients, by a model. The bridge paid nothing in 60 s, and left each healthy endpoint with a timeout.

**Cause.** Node.js runs two lookups at a time, and an abort cancels none. A request and its probe took both for 10 s, and each round queued more.

**Fix.** The requests to an endpoint that has not answered for 5 s first wait for one shared lookup. It is skipped behind a proxy
dispatcher, which resolves names itself. An own dispatcher would need no second lookup, but would ignore the application's proxy.
The commands no longer wait for such a lookup when they exit.

Two silent names still took both threads. So a second lookup starts only for a name in `/etc/hosts`, or once `dns.Resolver`, which needs no
thread, has an answer for it. With two silent names and a real resolver, a submission took 1.2 s instead of 11.3 s.

**Test.** "the requests to a name whose server is silent share one lookup" and "two names whose servers are silent do not block a healthy endpoint"
in `clients/typescript/test/failover.test.ts`. The commands' exit has no test, because it needs a private `resolv.conf`.

**Cost.** One more lookup after each pause, and one more query if lookups overlap. A name that neither the hosts file nor a responding DNS server
knows, such as one of mDNS during an outage of DNS, waits for the running lookups.
