# The TypeScript client returned the endpoint's own JSON

Found by an independent test of the clients, by a model. An endpoint added `height` and `payload` to a valid proof, and spelled its hashes
with `0X` and upper case. The caller received all of that as verified.

**Cause.** The reads and `follow` returned the object that they had parsed and verified.

**Fix.** They return a copy of the documented fields, in lowercase hex. Rust parses into types, and was not affected.

**Test.** "results have only verified fields, in lowercase hex" in `clients/typescript/test/failover.test.ts`.

**Cost.** One more hash of each header.
