# The margin of a large set ignored a slow path between two regions

**Found by** an independent test of the quorum margin, by a model.

**Symptom.** 22 validators ran in regions of 8, 7 and 7. The path between the first two took 800 ms each way, far above `max_delay_ms`, and the others 75 ms.
All reported a margin of 7. After the third region stopped, every submission got 503, and 36 of 80 blocks became final. Nothing was lost. With 13 validators the margin was 0.

**Cause.** The sweep took a reply of any age for a working link. A round needs timely replies from only half of its sample.

**Fix.** A reply is late if the round would not accept it: from another region after 1,100 ms, or later on slow hosts. The validator then probes again at once, over the open connection.
After three late replies in a row, further ones count as lost, so the peer becomes unreached if it still signs surveys. One timely reply clears that.
A late reply starts no faster sweep, and a validator that fails its own round accepts any reply.

On 22 processes, in one run, all reported 0 with the slow path, and served every request. In the simulator the margin is 0 within 20 s with 800 or 1,200 ms, and within 30 s with 2,000 ms or with 50 validators.
It is f again within 10 s of the repair.

**Tried.** At first a slow link started the faster sweep, as a cut one does. With a quarter of 100 validators on a saturated host, handshakes rose by 17%, and the highest margin fell from 33 to 28.

**Cost.** Up to four more probes of a slow peer, and then two in each period, for at most 15 peers. A path of 600 ms each way exceeds the limit too, although a quorum that needed it still served requests.
The table has simulated runs of 120 s with 100 validators, and of 53 s with 22 in the last row. 1,000 validators were not measured.

| Case | Runs | Median margin, before and after | Its lowest 10th percentile | Handshakes |
|---|---|---|---|---|
| All on one host that is 4, 5 or 6 times slower | 4 | 33, 33 | Equal | Equal |
| A quarter on a host that is 4 times slower | 3 | 33, 33 | 30, 28 | +0.7% |
| Half on a host that is 3 times slower | 5 | 33, 33 | 32, 33 | +2%, with runs from -8 to +10% |
| Half on a host that is 4 times slower | 2 | 31 or 32 in both | 29, 29 | -1 and +7% |
| Overloaded links of 5 Mbit/s, with queues of 50 or 2,000 ms | 2 | 7, 7 | 7, 7 | Equal |

**Limits.** A slow link causes no extrapolation, so the margin covers all of them only after a sweep, also after a restart.

**Test.** `margin_covers_a_slow_path_between_two_regions` in `crates/sim/tests/simulator/margin_sweep.rs`. Without the fix its margin is 7.
