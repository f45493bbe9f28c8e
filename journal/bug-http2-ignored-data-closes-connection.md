# 2,065 refused uploads closed a proxy's connection

**Found by** an independent test of the HTTP API, by a model. Through HAProxy, chunked POSTs to an invalid URL ended the streams and waits of all other clients within 3 s.

**Cause.** `h2` 0.4.21 charges each small DATA frame but the last to a budget of the connection, and refunds it when the frame is read. Nobody reads the frames of a stream that it has reset.

**Fix.** The frame filter notes the resets that the library writes, and marks later DATA frames of those streams as the last, which is free. It holds a stream's first
small frame back for one poll, so that the library has decided. While a body is unfinished, the connection writes its resets before it reads. An unread body is
discarded until its response ends, and CONNECT resets its stream.

| Tried | Why not |
|---|---|
| The filter alone | The delay of one poll made oversized uploads leak instead |
| Keeping the unread body, without the early write | A second independent test found that a response without a body still leaked, and that the kept frames held the connection's window |
| Join small frames | Held bytes take the connection's window, so slow uploads would stall all others |
| A larger budget | `hyper` has no setting but the window, which also bounds the memory |

**Cost.** Each poll of a connection runs twice while a body is unfinished, and a small first frame waits for one more. CONNECT gets a reset, not an error response.

That test also saw that a refused HEAD request got a body over HTTP/2. It gets none now: `a_refused_head_request_gets_no_body`.

**Still open.** A frame leaks if it arrives between a reset and its write, as while the socket is full. Through HAProxy, chunked POSTs with headers above 16 KiB, 40 at a time, still close
the connection; before the early write that took about 34,000. Its cause is not traced. Three direct tests of such requests, one at a time, in a burst and in batches, did not reproduce it, so it has no test.

**Tests.** `any_number_of_uploads_to_invalid_urls_*` in `crates/api/tests/server/shared_connections.rs`, and the three after it, which failed with the earlier attempts.
