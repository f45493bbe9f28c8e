# Overload

## Block size and admission on slow links

**Problem.** With 13 validators at 40 Mbit/s, a burst of 4 s left 85 of 100 slots without a block. Every proposer filled 2 MiB, which no quorum got
before the timeout, and the pool that caused it stayed full. All figures below are from the simulator with a shared uplink, 13 validators, three times the
capacity, and 8 to 24 seeds, unless they say otherwise.

| Estimator | Result at 40 Mbit/s |
|---|---|
| Aim at a prepare time of 460 ms | Slowest round: median 3.0 s. Two regions make a quorum, so the third fell behind without bound, and its pulls of whole blocks added to the load |
| Allow 200 ms above an empty block | Median 0.8 s, worst 4.4 s. A lagging validator saw views end in quick succession, took that for a fast network, and proposed 2 MB |
| Count from the slot for growth, and from the view's start for reduction; grow slowly near the capacity | Median 0.6 s, worst 1.6 s |
| Correct the baseline by the latency of commit votes | When a quarter died and the quorum needed the far region, the correction was too noisy: the limit fell to 0.9 MB at peak load |
| **Charge to the size at most 2.5 times the local arrival time** | Median 0.42 s, worst 0.46 s, and no correction by votes is needed |

| Time allowed for the transfer | Payload a second | Seeds with a round over 1.5 s |
|---|---|---|
| 200 ms | 533 KB | 0 of 16 |
| **225 ms** | 620 KB | 0 of 24 |
| 260 ms | 714 KB | 1 of 16 |
| 300 ms | 827 KB | 1 of 16, and 2 of 16 each at 10 Mbit/s and in the burst |

So a third more throughput is there for whoever accepts such rounds. "The best throughput" of the tests is the best that any offered load achieves with
the chosen value: 146 KB, 627 KB and 4.18 MB a second at 10, 40 and 400 Mbit/s (`measure_best_throughput`). Real processes on the packet emulator, on a busy
machine, carried 3.2 Mbit/s of 40 at 225 ms, 3.2 at 260 ms and 3.6 at 300 ms.

**Wrong guesses.**

- Premature repairs looked like the cause of the lag, since one repairer sent six times the block. Delaying them changed nothing measurable.
- A baseline from small blocks alone never forms on a validator that starts under load, and then holds its limit at the load. Hence the assumed rate.
- A skipped block first lowered the estimate itself. Five equivocators of 16 drove it to the floor, and 200 transactions a second were refused. It now
  bounds only the next block.
- Equal shares alone let the backlog of a burst wait 12 to 15 s behind later transactions. Giving half of the space by expiry brought that to 9 s.
- Letting every entry validator claim the unused space of a block admitted 9.5 MB in the first second of a burst, or 17 s of capacity.

**The first second.** From idle, an entry validator cannot tell peak load on fast links from a burst on slow ones. The busiest entry of peak load needs about
300 KB until the first block reports back, and 13 times that takes 7 s at 40 Mbit/s. A smaller window would refuse the first, and a larger one would let the
second expire. Measuring the link while idle would separate them, and is not built.

**Offers.** Choosing the proposer by the remaining time takes 96 offers for 100 transactions, where it was about 150, with a p99 of 739 ms to the full certificate at
31 validators. A late offer costs only its repetition, so there is no safety margin.

## Hedges that kept the host overloaded

**Problem.** 1,000 validators ran well on 24 machines, and 500 on one. But 1,000 on one idle 32-core machine never finalized a
round in time: 6 runs of 6, all 24 rounds timed out, 100% CPU, over 110,000 hedges, and 51 to 121 s of combine CPU per block
where 0.4 s is normal.

**Cause.** The start overloads the host for some seconds. Certificates come late, so every validator hedges its share to the next
checker, and then to a fallback merger. A checker that sees a share for the first time must decode its keys, at several times the
usual cost. Standby coordinators start merges, time out and start again, for ten heights at once. The normal load is about 80% of
the machine, so nothing was left to drain this.

| Attempt | Result at 1,000 validators on an idle machine |
|---|---|
| Stretch hedges to the observed certificate latency, up to 3 times (`56eb24f`) | Collapse in 3 of 3 runs |
| Also stretch when timers fire late, up to 8 times; repeat work for the oldest height only; direct shares from attempt 6 (`0e57884`) | Collapse in 3 of 3 |
| With presigning and deferred checks for full-level clients (`334270f`) | Collapse in 2 of 2; combine CPU down to 37 to 45 s |
| The same under `chrt -b` | One run without a timeout: p99 612 / 917 / 969 ms |
| Stretch by the thread's run-queue wait, also the view timeouts; batch votes for 16 ms and shares for 32 ms (`08edcad`) | See `one-machine-timing.md` |

**Wrong guess.** Timer lateness looked like a free overload signal that needs no I/O. But the kernel's scheduler runs a waking
thread early, so timers were punctual on a saturated host, and each punctual timer shrank the stretch again. The run-queue time in
`/proc/thread-self/schedstat` does not have that bias.

With the last change, a machine that also ran compilers and simulations degraded instead of collapsing: 30 of 30 rounds completed,
with a p99 of 2.6 s and 1,131 hedges.

**Cost.** On an overloaded host a dead proposer is skipped up to 8 times later.

### Priority for role holders

Ten nice levels for combiners, aggregators, relays, checkers and mergers (`6ebd07d`) should let the few validators on the critical path
overtake the rest. At 1,000 validators on 32 cores it was a regression (`one-machine-timing.md`): the others starved and timed out. It
is now off above 16 validators per core. Its gain on 24 machines was not isolated, and may be nil: the first long run with it had a p99 of
354 / 388 / 449 ms, and 40 rounds without it 339 / 366 / 432 ms.
