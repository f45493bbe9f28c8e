# One invalid byte in a header closed a proxy's connection

**Found by** an independent test of the API fixes, by a model. Through Caddy or HAProxy over HTTP/2, one request with a raw byte such as `\xff` in its query ended the streams and waits of all other clients.

**Cause.** `h2` 0.4.21 validates fields inside its HPACK decoder, and treats every error there as one of the connection. Its source showed four more such cases:
a header above 64 KiB, a forbidden field before a CONTINUATION frame, trailers more than 5 s after their stream's reset, and 101 empty DATA frames.

**Fix.** `crates/api/src/frame_filter.rs` decodes each header block before the library, and passes on only frames whose errors the library confines to their stream.
The connection is still closed for invalid framing or HPACK, which only the proxy itself can cause, and for a header block above 256 KiB.

**Rejected.** The library has no setting for it, and a patched copy would leave the HTTP/2 stack without its security updates.

**Cost.** An HPACK decoder of our own. Each HTTP/2 header is decoded twice, and each received byte is copied twice more. The CPU time was not measured. HTTP/1.1 is unaffected.

**Test.** `an_invalid_byte_in_a_header_resets_only_its_stream` and those after it in `crates/api/tests/server/shared_connections.rs`.
Those of bodies in single bytes and of cancelled uploads also pass without the fix.
