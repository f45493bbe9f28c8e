# A leaver and a joiner reordered their clients

**Found by** an independent test, by a model. The last transactions that a leaver had accepted as a validator became final after about 70 later ones. A joiner reordered in 2 of 7 promotions.

**Cause.** A separate task resent the old transactions to a peer, while the follower forwarded new ones to a URL. A joiner forgot what it had forwarded, and dropped its open requests.

**Fix.** The pool moves between the roles, with its clients and its order. See [process-state](process-state.md).

**Cost.** None beyond that of the [follower-pool](follower-pool.md). A joiner sends again what its upstream already has.

**Test.** `client_keeps_its_order_at_a_node_that_joins_and_leaves` in `crates/cli/tests/process/changes/roles.rs`.
