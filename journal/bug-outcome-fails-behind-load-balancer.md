# An outcome failed with `not_found` behind a load balancer

Found by an independent test of the clients, by a model. Behind a round-robin HAProxy, 10 of 240 calls of `tiercert outcome` failed on a healthy cluster. No answer was wrong.

**Cause.** The search took the tip from one validator, and asked another, which lagged, for its block. It retried only an overload or a lost connection.

**Fix.** Both clients also retry `not_found`, `syncing` and `no_quorum`. The first fix did so only for heights with a known certificate.
A second independent test then saw 70% of calls fail at the request for the tip, with one of two validators cut off.

**Tests.** `a_search_outlasts_a_lagging_validator_behind_a_load_balancer`, `a_search_that_begins_at_a_cut_off_validator_*`, and their equivalents in `clients/typescript/test/outcome.test.ts`.

**Cost.** If no endpoint has the block, the error comes after the retry time, not at once.
