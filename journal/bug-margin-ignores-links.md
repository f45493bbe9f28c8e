# The quorum margin counted a validator behind one peer

**Found by** an independent test of the quorum margin, by a model.

**Symptom.** One of four validators reached only one peer. The margin was 1, and the restart of that peer halted finality.

**Cause.** A survey reaches a validator through one gatherer, so its answer shows one working link.

**Fix.** Once in each survey period a validator probes its peers, and it signs `Voter` only if enough have replied.

| Validators | It must reach | Why that suffices |
|---|---|---|
| Up to 16 | t, with itself | Two such sets share more than f validators, so no f failures separate two that count |
| More | 8 of a random 15 active ones | Half of the active validators are at least f. One probe confirms the last round, and a miss causes the whole sample |

The sample is statistical. It misses a large group that reaches most validators, and the rest only through a few. Without progress, and with
fewer than t in the last survey, the test is suspended: otherwise the loss of the quorum would list every running validator as down.

| Rejected | Why |
|---|---|
| More than f peers | A group of f+1 behind one peer passes |
| Probes between all pairs | A million handshakes in each period with 1,000 validators |
| Two thirds of the sample | f faulty or just crashed validators would drop half of the others |

**Tests.** `validator_that_reaches_only_one_peer_is_down` and the four tests after it, in `crates/sim/tests/simulator/margin.rs`.

**Cost.** In each period, a probe to every peer with up to 16 validators, and otherwise one probe, usually with a handshake. A failed link shows
later than a crash. The margin can be too low, because a validator that is not counted may still vote through its peers.
