# A WebSocket handshake closed a proxy's connection

**Found by** an independent test of the clients, by a model. Through HAProxy 2.6 over HTTP/2, one request with an `Upgrade` header ended the streams of all other clients.

**Cause.** The server does not offer extended CONNECT, so the proxy sends no request, but still resets the stream that it had assigned.
RFC 9113 makes the reset of an unopened stream an error of the connection, and `h2` follows it.

**Fix.** The [frame filter](bug-http2-invalid-header-closes-connection.md) drops such a reset, whatever its reason. The client gets the proxy's 502.
Of 25 kinds of request, each through Caddy 2.6 and HAProxy 2.6, 8 of 50 ended another client's stream before, and none does now.

**Cost.** The server tolerates a frame that the RFC forbids.

**Test.** `the_reset_of_an_unopened_stream_is_ignored` in `crates/api/tests/server/shared_connections.rs`.
