# An HTTP/2 connection was charged 128 times its header

**Found by** an independent test of the HTTP API, by a model. Of 3,000 connections with one stream and a header of 1 KB, 1,250 were closed.

**Cause.** The worst case for an undecoded header block stayed charged for the life of the connection.

**Fix.** It is charged only while the block is incomplete. A complete one is decoded in the same poll, and charged with its request. Nothing else was tried.

**Test.** `a_stream_on_its_own_connection_is_charged_by_the_size_of_its_header` in `crates/api/tests/server/shared_connections.rs`.
