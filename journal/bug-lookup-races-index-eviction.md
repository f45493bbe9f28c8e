# A lookup with its expiry got 404 for a saved transaction

**Found by** an independent test, by a model, which pipelined lookups around the block that evicts their transaction from the index. It got 404, or with `wait=true` a 504 after 10 s.

**Cause.** The route read the index with the expiry, discarded a hit, and read it again without the expiry. An eviction between the two looked like an absent transaction, so the storage was not searched.

**Fix.** The height of the first read is kept, also for a wait and for a result.

**Test.** The tester's script. The window is microseconds, and no test in the repository hits it.
