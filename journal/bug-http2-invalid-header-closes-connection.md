# One invalid byte in a header closes a proxy's connection (open)

**Found by** an independent test of the API fixes, by a model. Through Caddy or HAProxy over HTTP/2, one request with a raw byte such as `\xff` in its query ended the streams and waits of all other clients.

**Cause.** `h2` 0.4.21 validates fields inside its HPACK decoder, and treats every error there as one of the connection.

**Not fixed.** The library has no setting for it. A filter before it would have to decode and encode every header block again, and a patched copy would leave the HTTP/2 stack without its security updates.
Neither was built. A proxy that uses HTTP/1.1 towards the validator does not share a connection among requests.

**Test.** `an_invalid_byte_in_a_header_resets_only_its_stream` in `crates/api/tests/server/shared_connections.rs`, an expected failure.
