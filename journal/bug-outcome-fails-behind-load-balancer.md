# An outcome failed with `not_found` behind a load balancer

Found by an independent test of the clients, by a model. Behind a round-robin HAProxy, 10 of 240 calls of `tiercert outcome` failed on a healthy cluster. No answer was wrong.

**Cause.** The search took the tip from one validator, and asked another, which lagged, for its block. It retried only an overload or a lost connection.

**Fix.** For a height with a known certificate, both clients also retry `not_found`, `syncing` and `no_quorum`.

**Tests.** `a_search_outlasts_a_lagging_validator_behind_a_load_balancer`, and its equivalent in `clients/typescript/test/outcome.test.ts`.

**Cost.** If no endpoint has the block, the error comes after the retry time, not at once.
