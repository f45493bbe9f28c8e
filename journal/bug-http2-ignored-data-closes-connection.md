# 2,065 refused uploads closed a proxy's connection

**Found by** an independent test of the HTTP API, by a model. Through HAProxy, chunked POSTs to an invalid URL ended the streams and waits of all other clients within 3 s.

**Cause.** `h2` 0.4.21 charges each small DATA frame but the last to a budget of the connection, and refunds it when the frame is read. Nobody reads the frames of a stream that it has reset.

**Fix.** The budget is disabled. `hyper` has no setting for it, so the server uses `h2` directly. Unread frames stay bounded without it: a read has at most 16 KiB,
requests take their frames between reads, and the socket charges small frames to `max_connection_bytes`.

| Tried | Why not |
|---|---|
| The frame filter notes each written reset, marks later frames of its stream as the last, and holds a first small frame back for one poll | The delay made oversized uploads leak instead |
| Also keep an unread body until its response ends | A second independent test found that a response without a body still leaked, and that the kept frames held the connection's window |
| Also discard that body, and write the resets before each read | About 34,000 uploads with headers above 16 KiB still closed the connection. The frame was not held back if its header block crossed the end of the library's read buffer, which fits that count: 521 of 8,192 bytes. Frames beyond `Content-Length` leaked too |
| Join small frames | Held bytes take the connection's window, so slow uploads would stall all others |

**Two more of this kind.**

- The library closes a connection after 100 padded empty DATA frames. The filter drops them, and the socket returns their credit. It returns none to the stream,
  so a body with about 0.7 MiB of them stalls and gets its timeout.
- Each reset stream was charged 2,560 bytes for up to 12 s, although the library keeps at most 8,192. By that formula, 9,000 invalid requests a second reached
  `max_connection_bytes`. The charge now has the library's bound.

**Cost.** The server has its own code to detect HTTP/2 and to send a response. CONNECT gets a reset, not an error response.

The second test also saw that a refused HEAD request got a body over HTTP/2. It gets none now: `a_refused_head_request_gets_no_body`.

**Tests,** in `crates/api/tests/server/shared_connections.rs`: `any_number_of_uploads_*`, `frames_beyond_the_content_length_*`, `padded_empty_frames_*` and `any_rate_of_invalid_requests_*`.
