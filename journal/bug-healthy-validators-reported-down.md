# Healthy validators were listed as down

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** With four of a distant region's seven validators killed, the other three were in `down_validators` for good. The margin was 0 instead of 3.

**Cause.** The list was the complement of the active set. An aggregator reports only a majority of its region, and certificates hold only the fastest t voters.

**Fix and cost.** The list comes from [periodic surveys](bug-quorum-margin-counts-slow-clock.md), which wait for distant and slow validators. Those three
still hold no role, which costs nothing.

**Tests.** `survivors_of_a_distant_region_are_up` and `validator_with_a_slow_disk_is_up_and_one_with_a_hung_disk_is_down` in `crates/sim/tests/simulator/margin.rs`.
