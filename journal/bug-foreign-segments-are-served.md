# Another chain's sealed segment was served

**Found by** an independent test of storage, by a model. With a segment and the index from another chain's backup, the validator answered 200
with that chain's blocks.

**Cause.** A read trusted the index entry's checksum, and never looked at the segment's header.

**Fix.** Each read of a sealed segment checks its header's chain, validator and number, and otherwise counts the height as damaged. A cache of
that result would miss a file that is replaced later. A start also checks the newest 256 segments, and exits with status 2.

**Test.** `sealed_segment_of_another_chain_or_validator_is_never_served`.

**Cost.** One cached read of 1 KiB for each payload. A segment that loses both copies of its header is fetched again as a whole.
