# A backup that was unpacked over the data directory left an unnoticed gap

**Found by** an independent test of the operator's tools, by a model. The validator showed `confirmed` and cast store votes while it lacked 20 saved heights.

**Cause.** After a recovery from an empty directory, segments have the numbers of the backup's and other heights. Overwriting the first ones loses heights but no number, and a start looked only for missing numbers.

**Fix.** A rebuild of the index records the heights that it found in no segment, and the next start reads those before any store vote. The record is a file, because `mark-restored` does the rebuild.
A backup without `heights.index` caused no rebuild, so an outdated `active.log` now does: `gap_behind_a_backup_without_an_index_is_known_at_the_start`.

**Test.** `gap_behind_a_segment_that_a_backup_has_replaced_is_known_at_the_start` in `crates/storage/tests/log/scrub.rs`.

**Cost.** None. The record is not synced, so after a power cut within seconds of the rebuild, the gap is again left to the scrub.
