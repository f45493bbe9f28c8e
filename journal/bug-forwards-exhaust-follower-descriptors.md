# A follower's forwards used up its file descriptors

**Found by** an independent test, by a model. With 1,024 descriptors and 700 clients, the follower exited at the first seal of a segment.

**Cause.** Clients could take all but 2n + 128 descriptors, and up to 1,024 forwards took one more each.

**Fix.** Forwards get 32 of the 128, and what exceeds `max_connections`. That is divided by the number of URLs, since idle connections stay open. Further clients wait for a connection in turn.

**Cost.** Under a hard limit below about 17,000, a follower with two upstreams serves 12 to 16 client addresses in each round trip, unless `max_connections` is lowered. The script's 23,417 submissions all got 202.

**Test.** `forwards_of_many_clients_stay_within_the_reserve_of_file_descriptors` in `crates/cli/tests/process/forwarding.rs`.

Taking the forwards from the clients' part was rejected: it would have weakened the documented sizing for every node.
