# The TypeScript client could not reach a distant endpoint with two addresses

Found by an independent test of public bug reports, by a model. With an A and an AAAA record, no IPv6 route and a delay of 150 ms, every
request failed with "fetch failed".

**Cause.** Node.js abandons each address but the last after 250 ms, which is less than the round trip.

**Fix.** A client raises that timeout to 750 ms, or more with a longer `max_delay_ms`. `fetch` takes it only from a default of the process or
from an undici dispatcher, which would be a dependency that browsers cannot load. Errors name the cause of "fetch failed".

**Tests.** "each address of a name gets more than a round trip to connect" and "a connection error names its cause" in
`clients/typescript/test/failover.test.ts`. The first checks the setting, since a real delay needs a network namespace.

**Cost.** The setting holds for the whole process: a connection whose first address drops packets takes 0.5 s longer.
