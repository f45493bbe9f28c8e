# One start on an incomplete copy made the complete one unusable

**Found by** an independent test of the fix for restores, by a model. Two validators started before `active.log` had been copied. After the copy was repeated, their logs stayed lost.

**Cause.** The new segment at each start sealed the empty, lost one under the number of the original, which then looked outdated.

**Fix.** A log that is lost or a copy starts no segment. A backup of it is never resumed, so nothing needs to tell the two apart.

**Test.** `chain_whose_directories_are_all_moved_halts_until_they_are_marked_current`. **Cost.** None. A start that fetches a whole segment from
peers still has that effect, and then the directory must be replaced as a whole.
