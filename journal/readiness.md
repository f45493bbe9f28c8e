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
5 s late cancelled out, and the validator was `ready`. No local signal separates that from a healthy validator, so P5 added the lag to its bounds.

Two more seeds had a `ready` validator without a full or saved height that another had delivered 3.8 s before, against an assumed 3 s. Those levels come
several network delays after the preliminary one, and the code allows for that. P5 now gives them their own bound of 4.2 s.

## The cluster's time

That caveat held only "until the lag is detected", and the detection was forgotten. On real processes, a validator whose clock and only peer were
both 5 s late reported `wrong_clock`, and then became `ready` on one late block. It served a `latest` that was 6.8 s old, and 404 for final blocks.

| Option | Result, by reasoning unless stated |
|---|---|
| Keep a detected lag until the wall clock steps | Misses a lag that is never detected: a delay that grows while the clock drifts, or both from the start |
| The highest offset of any slot over the monotonic clock | Covers steps and drift, but not a process that has never seen a timely block |
| A certificate that holds a recent vote of its own | Unsound: the validator itself, or a faulty aggregator, can add that vote to old ones. A far validator is also in no certificate |
| A lease from t fresh answers | Sound, but n answers for each validator every 2 s |
| **The peers' clocks, read in a round trip on the monotonic clock** | Chosen. 8 bytes in the answers that every start already collects |

A round trip gives an upper bound, so a delay can only cause refusals, and the bound stays valid afterwards. The (f+1)-th lowest is at least one correct
peer's clock, and comes from the nearest peers. The first answers of a start are often slow, so the query repeats until the bound agrees with the wall
clock. The first 150 ms of the difference are ignored, which the promised 3 s cover, so that a request's delay costs no availability.

**Cost.** No message for each block, and one query every 15 to 30 minutes. That one cannot go: an oscillator that is slow makes both clocks slow, and
a delay that grows at the same rate hides it from every local signal. The bound grows by 100 ppm meanwhile, so a validator whose queries fail refuses in the end.

The tests are `readiness.rs` and `slow_clock.rs` in `crates/sim/tests/simulator`.
