# Over HTTP/2, `watch --all-levels --transactions` deadlocked in a replay

Found by an independent test of the clients, by a model. Behind Caddy, a replay of 4,000 heights stopped after a few blocks, and each
request for a block timed out.

**Cause.** Three streams that were not being read held 2 MiB each, which exhausted the connection's window of 5 MiB.

**Fix.** The connection has the largest window that HTTP/2 allows. Each stream keeps its own, which bounds the memory.

**Test.** `idle_followers_do_not_block_their_http2_connection` in `crates/client/tests/client/follow.rs`.

**Cost.** An idle follower may hold 2 MiB. It takes 1,024 of them on one connection to block it.
