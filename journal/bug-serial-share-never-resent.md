# The serial baseline never recovered from an outage of its combiner

**Found by** an earlier review, by a model. It was a known issue.

**Symptom.** In the simulator, full finality stayed at height 7 after a restart of the combiner, while the preliminary height reached 201.

**Cause.** Each share was sent once, and the combiner takes the heights in order.

**Fix.** The shares of the oldest heights are repeated after a timeout, as in the other modes. A repeated share starts no second combination.

**Cost.** A baseline with a backlog now gets those repetitions too. Its figures were not measured again.

**Test.** `serial_combiner_gets_the_shares_again_after_its_outage`.

**That fix, b23e90c4, is reverted, and the bug is open.** Its repetitions also moved to another combiner, so the baseline no longer had the single one whose failure it is meant to show.
**Next:** repeat to the same combiner only.
