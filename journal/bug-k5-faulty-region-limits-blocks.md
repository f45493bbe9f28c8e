# A faulty region could limit all blocks

**Found by** a review of the project's documented limits, by a model.

**Symptom.** Faulty validators that dominate one region held all blocks at 134 KiB, a tenth of the peak load.

**Cause.** Since 3f40d5c, proposers followed a region that reported slow links, also if no quorum needed it. No report can be verified, and no measurement
either: a faulty region can be as slow as it likes. So any rule that waits for such a region lets it set the throughput.

**Fix.** The reports, their message and their field in the proposal are removed. The block size follows the duration of views, which end with a quorum.

**Tests.** `slow_links::faulty_region_does_not_limit_the_blocks_of_the_others` had 1,848 refusals without the fix, and has none.
`slow_links::slow_region_that_the_quorum_needs_sets_the_pace` and `slow_links::slow_region_that_no_quorum_needs_delays_no_other` cover correct regions.

**Cost.** A correct region whose links are too slow for the load, and that no quorum needs, falls behind and refuses requests:
`slow_links::slow_region_that_no_quorum_needs_keeps_up` is expected to fail. Its turns are skipped until it is inactive, which cost up to 5.5% of the slots of
the first 27 s. If the quorum comes to need it, finality waits for its catch-up.
`links/slow-region` missed all its limits on an overloaded machine, with and without the fix, and was not measured on an idle one.
