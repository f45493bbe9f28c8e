# A repeated offer waited for the next batch, and missed the next proposer

**Found by** the simulator. In `no_transaction_fails_or_is_late_when_f_validators_of_the_middle_region_fall_silent`, one seed had a p99 of 3,092 ms against the limit of 3,000.
Later commits changed the timing so that it passed, but 3 of 300 seeds still missed, with up to 3,128 ms.

**Cause.** For a few seconds, every third proposer is silent. A forwarder repeats its offers to the next proposer once the proposal is overdue, and that one seals as soon as it has the skip proof.
But the repetition waited up to 100 ms for the next batch, whose time was computed for the next slot. With the middle region silent, it then arrived too late from the farthest region, and went on to the next silent proposer.
In the trace of the worst seed, transactions missed two blocks in that way, and took about 4 s.

**Fix.** An overdue proposal or a skip vote ends the pause between two batches. The rate and the quota still apply.

| 13 of 40 validators paused, 300 seeds | p99, median and worst | Slowest transaction | Seeds that miss |
|---|---|---|---|
| Before | 1,821 ms, 3,128 ms | 4,016 ms | 3 |
| After | 1,785 ms, 2,439 ms | 3,264 ms | 0 |

First offers still go to an absent proposer, since [faulty aggregators can forge absences](bug-k9-silent-middle-region.md).

**Test.** `forwarders_repeat_their_offers_as_soon_as_the_proposal_is_overdue` in `crates/sim/tests/simulator/faulty_load.rs`. The latest repetition came 301 ms after the slot, and now comes after 205 ms.

**Cost.** About one more batch for each forwarder in a failed view.
