# A quorum that is linked only as a line halts (open)

**Found by** an independent test of the fixes for wrong answers, by a model. ccefac8 has it too.

**Symptom.** Of seven validators, only the two-way links 0-1, 1-2, 2-3 and 3-4 work. No block is saved in 60 s, and 298 of 298 submissions get 503,
although any t correct, connected validators should make progress. A mesh or a star of the same five makes progress.

**Cause.** No prepare or skip proof forms: in the simulator, all five stay in the view of the cut. A vote crosses one link to a fallback collector, or follows the roles through its own shard and
region. A collector passes no vote on, so progress is certain only if one validator reaches t-1 others directly. Otherwise it depends on the regions: with 0, 1, 2, 0, 1, 2, 0 no block is saved in
300 s, with 0, 0, 0, 1, 1, 2, 2 there are 347, and a mesh saves 600 with either. A ring of five halts too.

**Promise.** The brief demands a halt without a quorum, and no progress on a line. The documents promise it for "t connected, correct validators", and P5 counts links through others, so this is a bug.

**Fix.** None was built. Relaying votes would not suffice: shares, merge requests, nonces and surveys each need direct links too, and a proposal must cross the line within a view timeout. A general
relay needs a signature on each message, since only the transport authenticates a sender, and a defence against replays. The [margin](bug-margin-allows-halting-stop.md) no longer allows a stop that leaves such a graph.

**Test.** `quorum_in_a_line_topology_makes_progress` in `crates/sim/tests/simulator/outages.rs` is expected to fail.
