# A faulty region can limit all blocks (open)

**Found by** a review of the project's documented limits, by a model. Faulty validators that dominate one region hold all blocks at 134 KiB, a tenth of the peak load.

**Cause.** Since 3f40d5c, proposers follow a region that reports slow links, also if no quorum needs it. No report can be verified, and no measurement
either: a faulty region can be as slow as it likes. So any rule that waits for such a region lets it set the throughput.

**Tried, and undone.** 2778f52 removed the reports. A faulty region then caused no refusal, against 1,848. But a correct slow region fell behind by the whole load.
An independent test of that change, by a model, limited one of four validators to 10 Mbit/s, and then killed another. Finality halted for 55 s after 15 s of load, and for over 150 s
after 60 s. A halt without any faulty validator is worse than a lower throughput with them.

**What is left to try.** The slow validator stored almost nothing, although its link carries 70% of the load, and caught up at a tenth of the link's rate. With that fixed the halt would be shorter, but
still grow with the duration of the load. Following a region only while the quorum margin without it is small would bound both.

**Test.** `false_reports_of_a_whole_region_do_not_limit_the_load` in `crates/sim/tests/simulator/slow_links.rs`, an expected failure.
