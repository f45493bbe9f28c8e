# Many concurrent submissions of the TypeScript client timed out

**Found by** an independent test of the clients, by a model, as a lead. On a healthy cluster, 1,634 of 2,500 concurrent submissions failed with timeouts.

**Cause.** Each proof blocked the thread for a pairing check of about 30 ms, although the proofs of one block carry the same certificates. The timers of the other
requests expired meanwhile, and the client blamed the endpoints.

**Fix.** The client remembers the last 256 finality objects that it has verified, by all their fields, as the Rust client does. It still checks each audit path.
All 2,500 then succeeded in 3.1 s, in one run.

**Test.** "the proofs of one block share one verification, which vouches for no other certificate" in `clients/typescript/test/client.test.ts`.

**Cost and alternatives.** At most 64 KiB of text for each entry. Nothing else was tried.
