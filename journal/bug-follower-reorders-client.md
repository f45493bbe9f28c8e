# A follower reordered a client when it changed its upstream

**Found by** an independent test, by a model. With pauses of 2 s of the upstream, 31 to 68 of 4,890 transactions became final after later ones of their client.

**Cause.** Each request went to the upstream of that moment, and overtook what the paused one still held.

**Fix.** The follower keeps what it has forwarded, and a new upstream first gets the oldest pending transaction.

**Cost.** Up to one round trip for overlapping requests of one address, and memory. See [follower-pool](follower-pool.md).

**Test.** `follower_resends_in_order_what_a_failed_upstream_had_accepted` in `crates/cli/tests/process/forwarding.rs`.
