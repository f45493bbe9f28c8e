# A validator that could not vote counted as a fast disk

Found by an independent test of overload, by a model. One of four disks wrote 1 MB/s, and another took 1 to 5 s for every sync. An overload left 23 to 66 of 80 slots with a block, and all 80 once the second validator was killed.

**Cause.** The [rate of the quorum's disks](bug-slow-disks-prolong-rounds.md) took every reachable peer without a report for fast.

**Fix.** While it holds a peer's rate, a validator that cannot vote reports 0, and the others leave it out. A false report has the effect of a crash.

**Rejected on paper.** Leaving out the `down_validators` would let a gatherer's omission and one false rate limit the blocks.

**Test.** `validator_that_cannot_vote_does_not_replace_a_slow_disk_in_the_quorum`.

**Cost.** Up to 15 small messages in 2 s from that validator.
