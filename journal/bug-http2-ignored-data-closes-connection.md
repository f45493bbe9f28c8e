# 2,065 refused uploads closed a proxy's connection

**Found by** an independent test of the HTTP API, by a model. Through HAProxy, chunked POSTs to an invalid URL ended the streams and waits of all other clients within 3 s.

**Cause.** `h2` 0.4.21 charges each small DATA frame but the last to a budget of the connection, and refunds it when the frame is read. Nobody reads the frames of a stream that it has reset.

**Fix.** The frame filter notes the resets that the library writes, and marks later DATA frames of those streams as the last, which is free. It holds a stream's first
small frame back for one poll, so that the library has decided. An unread body lives until its response ends, and CONNECT resets its stream.

| Tried | Why not |
|---|---|
| The filter alone | The delay of one poll made oversized uploads leak instead |
| Join small frames | Held bytes take the connection's window, so slow uploads would stall all others |
| A larger budget | `hyper` has no setting but the window, which also bounds the memory |

**Cost.** One more poll for a request whose first frame is small and not its last. CONNECT gets a reset, not an error response.

**Limit.** A frame still leaks if it arrives between a reset and its write, which is long only while the socket is full.

**Tests.** `any_number_of_uploads_to_invalid_urls_*` in `crates/api/tests/server/shared_connections.rs`, and the two after it, which fail with the filter alone.
