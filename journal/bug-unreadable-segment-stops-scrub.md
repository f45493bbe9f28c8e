# A segment that could not be opened stopped the scrub for good

**Found by** an independent test of suspected bugs, by a model, with a segment that root owned after a `cp`.

**Cause.** Only a missing or corrupt file counted as damage. The scrub repeated any other error at the same height, and store votes went on.

**Fix.** Every failed read is damage, except for a lack of descriptors or memory, which clients can cause. A start also refuses a directory in
which it cannot open one of the newest 256 segments, since a repair would store the whole history a second time.

**Test.** `segment_that_cannot_be_opened_is_damage_and_the_scrub_continues_behind_it`.

**Cost.** None in normal operation.
