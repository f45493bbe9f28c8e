# Colluding proposers got the unconfirmed slack in every view

**Found by** the simulator: gaps of 10.04 s with seed 30604809, and of 10.3 s in `colluding_proposers_cause_no_gap_over_10_s` after an unrelated change of timing.

**Cause.** The second was traced. Five faulty proposers in a row sent only parts of their blocks. The budget for [unconfirmed slack](view-timeouts.md) was
charged only for waits beyond 1,500 ms, so each of them prolonged the timeout of 750 ms by 700 ms for free.

**Fix.** A view that is skipped with a partial proposal is charged beyond its own timeout. The longest gap in 24 seeds with 31 validators is 8.9 s.

**Tried in vain.** Charging views without any proposal likewise: a sudden delay of one region then paused finality for 10.4 s in 1 of 48 seeds, against at most 5.1 s.

**What remains.** Each consecutive faulty turn can still cost 1,500 ms and a round of skip votes, as the protocol's bound says. So five of them can exceed 10 s.
