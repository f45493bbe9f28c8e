# After the loss of `active.log`, a missing segment's heights counted as stored

**Found by** an independent test of storage, by a model. Peers repaired a missing segment into `active.log`, which was then removed too. The validator showed `confirmed` and
no damage, and cast store votes without those blocks.

**Cause.** A start skipped each gap that `scrub.progress` listed, as if its repair still existed. And a lost log reuses the numbers of its lost segments, so the index entries of
repairs in those seemed to lead to a present file.

**Fix.** A start checks every gap against the index, new or not. The recovery of a lost log clears the entries that point into lost segments, and has the start check the index.

**Rejected.** Rebuilding the index scans every segment, which takes far longer than reading the index. A number above all those in the index would let one corrupt entry use up the numbers.

**Tests.** `gap_whose_repair_is_lost_with_the_active_segment_is_known_again_at_the_start` and
`repairs_in_a_sealed_segment_that_is_lost_with_the_active_one_are_known_at_the_start` in `crates/storage/tests/log/scrub.rs`.

**Cost.** A validator that has ever lost a segment reads its whole index at each start, which is 1 GB for a year of blocks. The recovery of a lost log reads it up to three times.
A lost repair of a block whose damaged original is still there is found again only by a read or the scrub.
