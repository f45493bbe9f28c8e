# 65 invalid URLs closed a proxy's connection

**Found by** an independent test of the HTTP API, by a model. Behind HAProxy, a scanner ended the streams and waits of all other clients.

**Cause.** The limit on reset streams counted over the life of the connection. So did the memory charge for them, which would have closed it after 100,000.

**Fix.** The limit is removed. The socket charges every frame that can cause a reset until the replies are written, and a reset stream until the library has dropped it.

**Test.** `any_number_of_invalid_urls_resets_only_their_streams` in `crates/api/tests/server/shared_connections.rs`, and a case of `crates/api/tests/memory.rs`.
