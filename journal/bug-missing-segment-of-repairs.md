# Some blocks of a missing segment went unnoticed

**Found by** two independent tests of the operator's tools, by a model. After a restart without one segment, a validator reported no damage and cast store votes
while it lacked one height, or 11 if the segment held repairs.

**Cause.** A start derived the heights of a missing segment from the tips in its neighbours' headers. A segment also holds repairs of lower heights, and the
bodies of blocks that become final in a later one.

**Fix.** When a segment is newly missing, the start also reads the heights whose index entries point into it, and those of the blocks that the next segment's checkpoint refers to.

**Tests.** `missing_segment_with_only_repaired_blocks_is_known_at_the_start` and `missing_body_of_a_block_that_became_final_in_a_later_segment_is_known_at_the_start`
in `crates/storage/tests/log/scrub.rs`.

**Cost.** That start reads the whole index, which is 1 GB for a year of blocks. `scrub.progress` has a new field, so that of an earlier development build is ignored.
A segment that is deleted while the validator runs is still found only by a read, the scrub or the next start.
