# A backup that was copied over the data directory left one block unreadable and unnoticed

**Found by** an independent test of storage, by a model. The backup's segments had other contents than those they replaced. One block had its body in the last replaced segment
and became final in the next. The validator repaired the rest of the gap, and cast store votes without that block.

**Cause.** The rebuild of the index took a `Final` frame for the whole block. Only a gap in the segment numbers made a start look for such bodies.

**Fix.** The rebuild reads the body of each final block that its segment's checkpoint refers to. A height without its body gets no entry, so the start counts it as damaged.

**Test.** `body_in_a_segment_that_a_backup_has_replaced_is_known_at_the_start` in `crates/storage/tests/log/scrub.rs`.

**Cost.** A rebuild reads a few blocks of each segment. A sealed segment that is replaced while `active.log` stays current causes no rebuild, and is found only by a read or the scrub.
