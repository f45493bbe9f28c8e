# One start without the tip's segment discarded intact blocks

**Found by** an independent test of storage, by a model. During a halt, each of four validators started once without the sealed segment of its tip, or with a zeroed index.
With every file back, none served the saved blocks, and the chain stayed halted. With three such validators, the fourth supplied them.

**Cause.** A start lowers the tip to the last readable block, and records that in a new segment. Nothing read above the tip again, and the references to pending blocks were dropped.

**Fix.** A start rebuilds a missing index entry of the tip before it lowers that. It appends again the readable blocks that follow the tip, up to the view of the floor.
The lowering raised the floor to the old tip's view, and a later block could hide that a log is old. References to unreadable pending blocks stay until their view is final.

**Rejected on paper.** Refusing such a start. Moving a segment away is the remedy for one that is permanently unreadable.

**A second cause,** which another independent test by a model found. The blocks are found by their index entries, and a rebuild while their segment was absent wrote none.
The header of a sealed segment still shows the old tip. While the tip is below that and the next height has no entry, each start now rebuilds the missing entries.
Keeping `heights.incomplete` instead was rejected on paper: that empty file does not tell up to which height entries are missing.

**Tests.** `zeroed_index_does_not_lower_a_sealed_tip`, `blocks_of_segments_that_were_absent_at_a_start_return_with_them`
and `blocks_of_segments_that_were_absent_at_an_index_rebuild_return_with_them`.

**Cost.** Each start reads one more index entry. Returned blocks are stored twice. A start that rebuilds entries reads the frame headers of the whole history.
