# A quorum that is linked only as a line halts (open)

**Found by** an independent test of the fixes for wrong answers, by a model. ccefac8 has it too.

**Symptom.** Of seven validators, only the two-way links 0-1, 1-2, 2-3 and 3-4 work. No block is saved in 60 s, and 298 of 298 submissions get 503,
although any t correct, connected validators should make progress. A mesh or a star of the same five makes progress.

**Cause.** Not traced. In the simulator it depends on the regions: with 0, 1, 2, 0, 1, 2, 0 no block is saved in 300 s, with 0, 0, 0, 1, 1, 2, 2
there are 347, and a mesh saves 600 with either. Presumably the hops between roles do not span the line, since each needs a direct link.

**Fix.** None was tried.

**Test.** `quorum_in_a_line_topology_makes_progress` in `crates/sim/tests/simulator/outages.rs` is expected to fail.
