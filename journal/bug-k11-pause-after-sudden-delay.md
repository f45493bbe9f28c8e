# A sudden delay paused a bare quorum

**Found by** the project's own tests, and shown on real processes by an independent test of the project's history, by a model.

**Symptom.** With exactly t of 9 validators, a sudden delay of 800 ms on all links paused finality for 6.1 to 6.5 s, and for up to 18 s in the simulator.

**Cause.** With exactly t validators, one early skip vote costs a view its commit quorum. The first slow view always failed, since only finished views were
measured. Later ones spent the budget for [unconfirmed slack](view-timeouts.md), and then all failed until 8 slow views had confirmed it.

**Fix.** Two changes, of which the first does most:

- When progress is overdue, a validator already probes its role holders, and widens the probes until one answers. The quickest answer is a lower bound on the
  delay that no proposer can forge. It adds to the timeouts without a budget, up to 3 s, and an unanswered probe counts with its age.
- A proposer that got its turn during the view earns no unconfirmed slack. It may have voted to skip already, and the wait for it spent the whole budget.

| Longest gap between full certificates, all links | Seeds | Median | Worst |
|---|---|---|---|
| Before | 16 | 8.1 s | 17.7 s |
| The round trip, paid from the budget | 32 | 6.3 s | 27.8 s |
| The round trip without a budget | 32 | 4.7 s | 8.2 s |
| Kept: as that, and every probe round counts | 32 | 4.5 s | 6.1 s |

With 16 validators, a first block that no view timeout disturbs takes up to 6.1 s, since each hop within a region has the delay too.

**Tried in vain.** Waits up to 1,500 ms without a budget gained nothing beside the round trip, and gave colluding proposers 0.8 s more in their worst seed.

**Limits.** If only some links are slow, a near peer answers at once, and the measured views alone set the timeouts.

**Test.** `sudden_delay_of_all_links_pauses_finality_for_at_most_5400_ms`.

**Cost.** A validator whose probed peers are all faulty, in its shard and in every region, can be made to vote to skip 3 s later.
