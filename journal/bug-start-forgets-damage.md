# A start missed damage, and cast store votes

**Found by** an independent test of the operator's tools, by a model. In each case the blocks were too old for the start to read them, and the scrub found them up to a day later.

| Trigger | Cause | Fix |
|---|---|---|
| A power cut soon after the damage was found | `scrub.progress` was never synced | It is synced when it gains a damaged height |
| The active segment loses a repair | The repaired height had left `scrub.progress` | It stays there until its segment is sealed, and a start reads it |
| A sealed segment is truncated | A start checked only its header | It compares the length of each of the newest 256 with the index entry of its last block, and after a mismatch all entries |

**Limits.** Damage that a read finds reaches the file within 2 s. A truncation of an older segment is left to the scrub, unless one is missing. One that spares the segment's last new block was [a further bug](bug-truncated-tail-is-missed.md).

**Tests.** `scrub_syncs_its_progress_only_for_new_damage`, `block_whose_repair_is_lost_with_the_active_segment_is_known_again_at_the_start` and `blocks_of_a_truncated_segment_are_known_at_the_start`.

**Cost.** A start reads up to 256 more headers and index entries. While a segment is truncated and its blocks are not repaired, it reads the whole index.
