# A faulty validator's claim of a block's gas took nearly every block

**Found by** an independent test, by a model.

**Symptom.** One direct offer every 100 ms, which expired soon, delayed all transactions until just before their expiry.

**Cause.** All feeds started with an equal share, so the earliest expiry went first, whatever its weight and cost.

**Fix.** Turns are in proportion to the weights, and outside its turn a feed is ranked with its next transaction: [feed-turns.md](feed-turns.md).

**Test.** `claims_of_most_gas_with_early_expiries_take_only_their_turns` in `crates/sim/tests/simulator/selection.rs`.

**Cost.** None was measured. A faulty source still gets the turns of its region's weight.
