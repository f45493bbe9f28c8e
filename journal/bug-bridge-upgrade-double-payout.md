# A rolling upgrade of the bridge paid transfers twice

Found by an independent test of the client fixes, by a model. A new bridge started in another container, on the volume of a running bridge of 0.3.0.

**Cause.** That release holds no lock that another network namespace can see.

**Fix.** With a checkpoint of 0.3.0, the bridge waits for a new block and 3 s, and refuses to start if the checkpoint has changed. It then
puts a directory at the name under which 0.3.0 writes checkpoints, so that a paused one fails after its current block. Each payout first
checks the length of `releases.jsonl`. The payouts of that one block cannot be prevented: 0.3.0 reads nothing before it pays.

**Tests.** The last step of `clients/typescript/test/live/bridge.test.ts`, and "another writer's payout is neither repeated nor
overwritten" in `clients/typescript/test/bridge.test.ts`.

**Cost.** The first start after the upgrade takes about 4 s longer. A downgrade needs `rmdir checkpoint.json.new`.
