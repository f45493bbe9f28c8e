# The margin of a large set ignores an intermittently slow path

**Open. Found by** an independent test of the latest fixes, by a model. Of 22 validators in three regions, the path between two regions took 1,200 ms each way for 10 s of every 12.5 s.
In four simulated seeds the margin is still 7 after 60 s. With the third region crashed, validator 0 reports `no_quorum` in a slow phase. Without the crashes it is ready at the end of each.

On real processes, an earlier build reported 7, and 132 of 196 submissions got 503 after 7 stops. One run of the current code did not show the bug: it reported 4, and served every request after 4 stops.

**Likely cause,** from reading the code. One timely reply clears a peer's [late replies](bug-margin-ignores-slow-path.md), so each fast phase erases the evidence. No fix was tried.

**Test.** `margin_covers_an_intermittently_slow_path_between_two_regions` in `crates/sim/tests/simulator/margin_sweep.rs` is expected to fail.

**Later.** One rule for all three cases of delay was tried and not kept. Operators now [drain](drain.md) a validator before they stop it.
