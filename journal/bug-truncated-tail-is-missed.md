# A start missed a truncation that spared the segment's last new block

**Found by** an independent test of storage, by a model, as a lead. A test of the log confirmed it.

**Symptom.** A sealed segment can end with the body of a block that becomes final in the next one, or with repairs. If an interrupted copy cut off only those,
the start found no damage. The validator then cast store votes for heights that it lacked, until the scrub reached them up to a day later.

**Cause.** The start inferred a segment's length from the index entry of its last new block.

**Fix.** Each segment's header records the length of the previous file, in what was zero padding. The start compares the two, for the newest 256.

| Rejected on paper | Why |
|---|---|
| Following the block references of each checkpoint | It misses repairs |
| Reading the whole index at each start | That is 1 GB for each year, and it misses bodies |
| Requiring zeros at the end of the file | A body can hold zeros, and an intact segment can end without them |

**Limits.** Older segments are left to the scrub, and so is such a tail in a segment that release 0.3.0 sealed.

**A related lead was no bug.** A validator with a lost log casts store votes once its peers have answered, before it shows `voting`. Each is for a height up to
which it has appended every final block, and leaves only after a sync that was requested later. No store vote can conflict with another.

**Tests.** `body_in_the_truncated_tail_of_a_segment_is_known_at_the_start` and `repair_in_the_truncated_tail_of_a_segment_is_known_at_the_start`.

**Cost.** One `stat` for each new segment. Each start reads the whole index while a truncated segment is among the newest 256, also after its repair.
