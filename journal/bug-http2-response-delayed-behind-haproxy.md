# Behind HAProxy, responses were 200 ms late, and `100 Continue` never came

**Found by** an independent test of the HTTP API, by a model. With an HTTP/2 backend connection, 3 to 103 of 200 requests took 190 ms or more instead of 2 ms.
A submission that waited for `100 Continue` got 504 after 10 s.

**Cause.** An empty frame ended each response, because `hyper` could not reset a stream whose last chunk was queued. The controls suggest that HAProxy holds
the body back for more data. Only the HTTP/1 library sent the 100.

**Fix.** The server [now owns the stream](bug-http2-ignored-data-closes-connection.md). So the last chunk ends it, and a stalled one is reset explicitly.
A request that is not refused at once gets its 100.

**Cost.** None is known.

**Tests.** `the_last_chunk_of_a_response_ends_its_stream` and `an_upload_that_expects_100_continue_gets_it` in `crates/api/tests/server/shared_connections.rs`.
