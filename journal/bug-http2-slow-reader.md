# One slow reader closed a proxy's connection

**Found by** an independent test of the HTTP API, by a model. Behind Caddy, a client that did not read a block ended the streams and waits of all others.

**Cause.** An overdue chunk closed its connection, although HTTP/2 flow control stalls only one stream.

**Fix.** The server aborts that stream's task, which resets the stream. It closes the connection only if the socket accepts nothing. A timeout in the body cannot
do that, since the library does not poll a body that lacks credit. The task also ends with its last chunk, so the end of a body waits until that is written.

**Cost.** An HTTP/2 response ends with an empty frame of its own, and has one chunk in progress. A proxy's connection is still closed if its requests alone exceed
`max_connection_bytes` within a second.

**Test.** `an_unread_response_is_reset_and_its_connection_serves_the_other_streams` in `crates/api/tests/server/shared_connections.rs`. Three tests expected the closed
connection, and expect the reset instead.
