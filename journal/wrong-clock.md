# A proposer with a wrong clock

**Problem.** In `one-clock-off.toml`, the next proposer's clock is set 1 s back, and later another's 1 s forward. The first proposes after the
others' timeout, and the second names a slot that they reject. On 24 machines the slowest round took 1,461 ms, and the transaction p99 was 1,581.

| Option | Result |
|---|---|
| It loses its turns | The reports do that, but some blocks too late for a clock that is set just before the turn |
| The median of its clock and the last two pings | Not built. Two faulty shard members could then take a correct proposer's turn |
| Ignore steps of the wall clock until a ping confirms them | Not built. A clock that drifts has no step |
| **Correct the clock by the error that readiness has shown** | Chosen. A final block's slot shows a lag, and a survey of f+1 signers a lead. Both bounds run on the monotonic clock, so a step shows at once. A ping only picks the value between them |

With that, the slowest round took 394 ms and the transaction p99 was 912 ms, in one run. In the simulator, `wrong_clock.rs` fell from 787 ms to under 500.

The slot of a block is never later than the proposer's wall clock allows. If all clocks are set back, the last block shows each of them to be behind,
and blocks that were dated by it would be rejected for good. Votes still depend only on the voter's own clock.

**Limits.** A lag shows only beyond 150 ms plus the time to finality, and a lead beyond 150 ms plus the looseness of the survey, which is at most 750.
A smaller error can still cost the proposer's view.

The change exposed an older fault. After round trips of 8 s, a ping whose response was implausible waited 16 s before it asked the next witness.
