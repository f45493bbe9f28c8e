# One silent name delayed an endpoint that resolves through a search domain

**Found by** an independent test of the clients, by a model. A submission to a short name, as in Kubernetes, took 10.5 s.

**Cause.** The query that [allows a second lookup](bug-typescript-dns-outage-blocks-failover.md) ignored the search domains, so it went to the silent upstream server.

**Fix.** The client queries the names of `getaddrinfo` in its order, from `search`, `domain` and `ndots` in `/etc/resolv.conf`. The submission takes 0.8 to 1.0 s.

**Test.** "a silent name does not block one that resolves through a search domain" in `clients/typescript/test/failover.test.ts`.

**Cost.** Up to one more query for each search domain, if lookups overlap. Search domains from elsewhere (`LOCALDOMAIN`, the host's own name, Windows) are not read, so such a name still waits.
