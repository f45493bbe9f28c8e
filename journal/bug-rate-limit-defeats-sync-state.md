# One refused chunk cost `sync-state` a whole snapshot

**Found by** an independent test, by a model. It has the cause, the fix and the test of [the slow endpoint](bug-slow-endpoint-defeats-sync-state.md).
