# The documented number of descriptors served half of the clients

**Found by** an independent test of the HTTP API, by a model. With 2n + 128 + 1,000 descriptors, 432 of 1,000 streams got 429.

**Cause.** The API reserved 1,200 descriptors or half of the limit, whatever n was: too many for a small network, and too few for 1,000 validators.

**Fix.** It reserves the documented 2n + 128, and always allows 64 connections. At that limit `/health/live` is answered too, since a supervisor would take a 429 for a failure.

**Cost.** A validator of a large network with fewer descriptors than documented serves fewer clients.

**Test.** `connection_limit_leaves_descriptors_for_peers` in `crates/api/src/state.rs`, and `a_connection_past_the_limit_is_refused_while_all_others_are_busy`.
