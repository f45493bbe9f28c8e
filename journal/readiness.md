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

## Bounds instead of rules

Three faults remained in 0.2.0. Random seeds now find each there: 13, 2 and 1 of the first 500.

| Fault | Cause |
|---|---|
| All clocks start 8 s behind, all but one are corrected, and that validator's inbound delay rises. It stays `ready` | The bound assumed that peers' clocks are never set. A slow answer could not raise it either |
| Slow disks make correct clocks report `wrong_clock` | Old blocks that kept arriving were taken for a clock that is ahead |
| A clock 2 s ahead refuses at times, with an error of 0 | Its lead counted against each block's 2.8 s |

If the other clocks and the delay rise together, blocks keep arriving every 500 ms with plausible slots. Only a round trip can show that.

| Option | Result, by reasoning unless stated |
|---|---|
| A survey every second, as a lease | Needs no clock. But it adds a signature and a verification a second everywhere, and one withholding gatherer makes a region refuse |
| Signers promise not to vote ahead of their reading | A restart forgets the promise, and Linux slews the monotonic clock too |
| Count heights instead of slots | Each missed slot uses up 500 ms of the bound, just when validators fail |
| Drop the bound when a slot exceeds it | Kept, but not enough: this is the mutant `ready-without-pings`, which seed 11 finds |
| **That, and one ping that expires** | Chosen. 0.7 messages a block, no signature |

The survey's bound holds against f faulty peers, and the ping's against clocks that are set. **Both at once remain uncovered:** more than f
clocks are corrected, no block arrives on time afterwards, and a faulty or uncorrected witness answers promptly.

The estimate of the last quorum, its bursts and the slot of resumption are gone: a recent slot implies them. The clock error is reported only
outside the interval between the last slot and the survey's bound, and delays only widen that interval.

The age counts from the root's prepared child, if there is one. No higher block was final before that slot, and it is one view younger, which
matters when views take over a second.

**What failed.** The ping that goes beyond the witnesses sometimes chose the validator itself, which confirmed its own clock in 7 of 1,000 seeds.
With delays of 1 s, the bound from a survey of the own region was too loose, because its nonces wait for a whole round trip. A validator now also
takes the other regions' surveys while its bound is loose. Pings by the second were 6.1 messages a block on a host ten times slower, and
are 1.8 with at most one in each view.

**Refusals began up to 3.08 s after a one-way partition,** in 1 of 40 seeds. Such links can prepare one more block, whose slot lies after the
partition, and a failover delayed its proof. A limit of 2.2 s from the proof's arrival hid that in the other seeds. A prepare proof now also
expires 2.5 s after its slot, which no delay extends.

The tests are `readiness.rs`, `clock_bounds.rs` and `slow_clock.rs` in `crates/sim/tests/simulator`.

Readiness later stopped using these bounds: see [Stale answers after clocks were corrected](bug-k1-stale-ready-after-clock-correction.md).
