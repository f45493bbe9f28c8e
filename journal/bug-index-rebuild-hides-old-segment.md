# An index rebuild hid an old segment after it returned

**Found by** an independent test of the latest fixes, by a model. Each of four validators started once without `heights.index` and without one sealed segment below the tip.
After the segment was put back and all restarted, a saved block got 503 on all four, and finality halted for the 40 s observed. Nothing is lost, and one intact peer repairs the others.

**Cause.** `rebuild_index` created `heights.incomplete` after a read error, but not for an absent segment. Without that file, a start rebuilds missing entries
only for [the tip or the successor of a lowered tip](bug-absent-segment-lowers-tip.md).

**Fix.** A rebuild creates `heights.incomplete` whenever it leaves a height without an entry.

**Cost.** Until the segment is back or its blocks are repaired, each start scans the frame headers of all sealed segments again.

**Test.** `blocks_of_an_old_segment_that_was_absent_at_an_index_rebuild_return_with_it`.
