# A distant validator never rejoined a chain of short intervals

**Found by** an independent test of the core protocol, by a model.

**Symptom.** With blocks every 10 ms, a restarted validator 150 ms away stayed 25 to 80 heights behind for good.

**Cause.** It discarded every live block once that was saved, and a fetched block is a round trip old: more heights than it may be behind and vote.
It also rejected the block of every substitute proposer, since it derived the schedule from its outdated root.

**Fix.** It keeps the latest saved blocks, up to 8 MiB and 512 heights, so the history only has to reach them. They give way to the reorder buffer, so the
bound of 24 MiB holds for both. While its root is outdated, it also takes the stripes of the proposer that its latest block implies. Validation still uses the root alone.

**Test.** `distant_validator_rejoins_with_a_short_block_interval`. The memory test of real processes now also runs at the default block size.

**Cost.** Up to 8 MiB during a catch-up that would otherwise not fill its buffer.
