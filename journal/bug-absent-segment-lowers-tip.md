# One start without the tip's segment discarded intact blocks

**Found by** an independent test of storage, by a model. During a halt, each of four validators started once without the sealed segment of its tip, or with a zeroed index.
With every file back, none served the saved blocks, and the chain stayed halted. With three such validators, the fourth supplied them.

**Cause.** A start lowers the tip to the last readable block, and records that in a new segment. Nothing read above the tip again, and the references to pending blocks were dropped.

**Fix.** A start rebuilds a missing index entry of the tip before it lowers that. It appends again the readable blocks that follow the tip, up to the view of the floor.
The lowering raised the floor to the old tip's view, and a later block could hide that a log is old. References to unreadable pending blocks stay until their view is final.

**Rejected on paper.** Refusing such a start. Moving a segment away is the remedy for one that is permanently unreadable.

**Limit.** The blocks are found by their index entries. Deleting the index while their segment is still absent, or after the tip was lowered to 0, leaves them to peers.

**Tests.** `zeroed_index_does_not_lower_a_sealed_tip` and `blocks_of_segments_that_were_absent_at_a_start_return_with_them`.

**Cost.** Each start reads one more index entry. Returned blocks are stored twice.
