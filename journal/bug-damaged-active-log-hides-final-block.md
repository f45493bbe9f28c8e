# A start that found lost frames cast store votes without their blocks

**Found by** an independent test of storage, by a model. One bit was flipped in the header of a `Final` frame of a stopped validator. The start logged the damage, then showed
`confirmed` and cast store votes without that block.

**Cause.** The recovery concluded only that votes may be lost. The running validator's check of the same headers also has the segment's heights read.

**Fix.** The replay of a segment with lost frames records its heights as suspects, which the start reads.

**Test.** `final_block_whose_frame_header_is_damaged_is_known_at_the_start` in `crates/storage/tests/log/scrub.rs`. **Cost.** That start reads the index and up to 64 MiB of blocks.
