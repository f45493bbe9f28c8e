# Overload: hedges that kept the host overloaded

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

## Priority for role holders

Ten nice levels for combiners, aggregators, relays, checkers and mergers (`6ebd07d`) should let the few validators on the critical path
overtake the rest. At 1,000 validators on 32 cores it was a regression (`one-machine-timing.md`): the others starved and timed out. It
is now off above 16 validators per core. Its gain on 24 machines was not isolated, and may be nil: the first long run with it had a p99 of
354 / 388 / 449 ms, and 40 rounds without it 339 / 366 / 432 ms.
