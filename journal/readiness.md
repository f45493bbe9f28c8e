# Readiness

**Problem.** `ready` meant that new certificates were arriving, and several modules decided it. Four wrong answers followed:

- Two of 7 validators were cut off 2 s apart, and later connected only to each other. The one behind took the other's old certificates for progress,
  accepted submissions and served a stale `latest`.
- A validator was `ready` before its saved height had caught up, and answered 404 for blocks that were saved a minute before.
- With damaged recent blocks it answered `expired` for final transactions, so a wallet would pay twice.
- With a wrong clock it rejected valid submissions, and reported latencies of hours.

**Decision.** One module decides, and a level must be recent on two clocks.

| Signal | Why it is not enough alone |
|---|---|
| The level advanced recently on the monotonic clock | A peer can deliver old certificates late |
| Its block's slot is recent on the wall clock | The clock may be behind, and the log may hold a recent block after a restart |

The saved level counts as well as the preliminary one, and the transaction index must be complete. Old blocks from a peer soon run out, so blocks that
keep arriving with old slots show a clock that is ahead. All limits grow with `block_interval_ms` and `max_delay_ms`. The price is that a validator with
a wrong clock refuses service, although it still votes.

**Wrong guesses.** The first version claimed that a wrong clock can only cause refusals. In one of 8,000 simulator seeds, a clock 6 s behind and a block
5 s late cancelled out, and the validator was `ready`. No local signal separates that from a healthy validator, so P5 adds the lag to its bounds.

Two more seeds had a `ready` validator without a full or saved height that another had delivered 3.8 s before, against an assumed 3 s. Those levels come
several network delays after the preliminary one, and the code allows for that. P5 now gives them their own bound of 4.2 s.

The tests are in `crates/sim/tests/simulator/readiness.rs`.
