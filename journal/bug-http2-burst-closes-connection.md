# A burst of small bodies closed an HTTP/2 connection

**Found by** an independent test of public bug reports against the system, by a model. 8,000 concurrent submissions ended in `GOAWAY too_many_data_frames`.

**Cause.** The socket yielded once after a full read, but the library polls it again within the same poll. So no request took its frames before the budget for unread ones ran out.

**Fix.** After a read, the socket yields until the poll of the connection has ended. A larger connection window would raise that budget too, but also the uncharged memory.

**Cost.** One more poll for each read.

**Test.** `a_burst_of_small_bodies_is_answered` in `crates/api/tests/server/shared_connections.rs`.
