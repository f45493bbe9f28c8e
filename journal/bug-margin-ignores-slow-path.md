# The margin of a large set ignored a slow path between two regions

**Found by** an independent test of the quorum margin, by a model.

**Symptom.** 22 validators ran in regions of 8, 7 and 7. The path between the first two took 800 ms each way, far above `max_delay_ms`, and the others 75 ms.
All reported a margin of 7. After the third region stopped, every submission got 503, and 36 of 80 blocks became final. Nothing was lost. With 13 validators the margin was 0.

**Cause.** The sweep took a reply of any age for a working link. A round needs timely replies from only half of its sample.

**Test.** `margin_covers_a_slow_path_between_two_regions` in `crates/sim/tests/simulator/margin_sweep.rs` is expected to fail.
