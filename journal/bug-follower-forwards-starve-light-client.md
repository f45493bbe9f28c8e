# Heavy clients took all of a follower's forwards

**Found by** an independent test of the [fix for the descriptors](bug-forwards-exhaust-follower-descriptors.md), by a model. Under a hard limit of 16,384 descriptors and 60
overloading clients, 4 of 9 submissions of a light client got 429 or took over 2 s. Release 0.5.0 had none.

**Cause.** That limit leaves 16 connections. An overloaded upstream holds each batch for up to 2 s, and the clients waited in one queue.

**Fix.** A quarter of the connections serves only clients with less than half of an equal part of the pool. Serving those first on all connections was rejected, since many
small clients would then starve one large one.

**Cost.** Clients of equal weight use only three quarters of the connections.

**Test.** `heavy_clients_leave_a_connection_to_a_light_one_and_keep_their_turn` in `crates/node/src/follower/forwarding/tests.rs`.
