# Behind a proxy that compresses, a TypeScript stream got no events

Found by an independent test of the clients, by a model. Behind Caddy 2.6 with `encode gzip`, the bridge left each endpoint for a missing heartbeat, and paid 35 s late.

**Cause.** `fetch` offers gzip, and the proxy does not flush its compressor after an event.

**Fix.** The client asks for streams with `Accept-Encoding: identity`, which ended it. A browser cannot set that header, so streams also carry
`Cache-Control: no-transform`, which a proxy may ignore. In a later independent test of the clients, by a model, Chromium got no block through Caddy 2.6.2, and all through
Caddy 2.11 and HAProxy 2.6.

**Test.** "a proxy that compresses does not hold back a stream" in `clients/typescript/test/failover.test.ts`.

**Cost.** Streams are not compressed.
