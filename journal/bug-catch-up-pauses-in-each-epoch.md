# A catch-up paused for 3 s in every past epoch

**Found by** an independent test, by a model. After the peers had restarted, 12 epochs with under 200 empty blocks took 38 s instead of 1.9 s.

**Cause.** A peer charged 20 ms for reading the start of an epoch that it had not cached, to the account for small requests. That refuses at a debt of 25 ms, and repays 6.25 ms a second.
With over 64 epochs, the cache also evicted the lowest one, which is the one in use.

**Fix.** The read is charged by its bytes to the account for transfers, and the cache evicts the least recently used entry.

**Test:** `restarted_peers_serve_past_epochs_without_a_pause`, which fails on 68e0e4c2. The eviction has no test.

**Cost.** A peer that cycles through more than 64 epochs can spend the budget for transfers, a tenth of a core, on such reads.
