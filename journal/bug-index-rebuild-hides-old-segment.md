# An index rebuild hides an old segment after it returns

**Open. Found by** an independent test of the latest fixes, by a model. Each of four validators started once without `heights.index` and without one sealed segment below the tip.
After the segment was put back and all restarted, a saved block got 503 on all four, and finality halted for the 40 s observed. Nothing is lost, and one intact peer repairs the others.

**Cause.** `rebuild_index` creates `heights.incomplete` after a read error, but not for an absent segment. Without that file, a start rebuilds missing entries
only for [the tip or the successor of a lowered tip](bug-absent-segment-lowers-tip.md).

**Workaround.** Stop the validator, and delete `heights.index` again once the segment is back.

**Not tried.** Creating `heights.incomplete` whenever a rebuild leaves a height without an entry.

**Test.** `blocks_of_an_old_segment_that_was_absent_at_an_index_rebuild_return_with_it` in `crates/storage/tests/log/damage.rs` is expected to fail. It checks the workaround first.
