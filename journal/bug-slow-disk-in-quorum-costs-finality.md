# Under overload, one slow disk that the quorum needs costs finality (open)

**Found by** an independent test of storage, by a model. Of four validators one was down and one wrote 1 MB/s, under a load of about 7 MB/s. Four runs made 28 to 70 blocks in 100 slots,
with gaps of up to 8.6 s, and fast validators answered 503. With all disks as slow, no slot was missed. The simulator misses a fifth of the slots, with rounds of 2.6 s.

**Cause,** by reading. A proposer limits its block by [its own disk](bug-slow-disks-prolong-rounds.md). One with a fast disk takes the late vote for a delay, and nobody reports a disk's rate.

**Fix.** None was built, for lack of time. Two were considered:

| Option | Assessment |
|---|---|
| Include the disk in `BlockLimit` | It reaches proposers only for a whole region, and then lowers the throughput also while no quorum needs that region |
| A message with the disk's limit, of which a proposer follows the t-th highest among the validators that are not down | It fits: faulty validators could limit blocks only while they could also halt the chain. Admission must follow that limit too |

**Test.** `slowness::overload_of_one_slow_disk_that_the_quorum_needs_keeps_rounds_within_1500_ms`, which is expected to fail.
