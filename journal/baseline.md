# The baseline, and the final runs

The tag `baseline` is `08edcad`: the first commit at which 1,000 validators on one 32-core machine complete every round. `bench run`
works from `6399e54` on, but collapses at that size until then (`overload.md`). So most speed work precedes the tag, and its gains are
in `one-machine-timing.md` and `dissemination.md`.

| `08edcad`, 1,000 validators, `batch`, width 6 | p99 preliminary / full / saved (ms) |
|---|---|
| One 32-core machine, three runs | 995 to 1,557 / 1,442 to 2,377 / 1,786 to 2,859 |
| 24 machines, 40 rounds | 339 / 366 / 432 |

On one machine it misses the goal of 1 s, and `individual` mode does not keep up at all.

## A run that is left out of the report

The first of three 1,000-round runs on 24 machines (seed 11) had a p99 of 354 / 388 / 449 ms and no timeout, but reported six
violations of P2: "the bitmap of the preliminary certificate is not a set of 1000 validators". That was my scheduling. Two hosts were
still running a 10-validator chain on the same ports until 8 s before the warm-up, and an observer that had started 35 s early failed over
to them. The client was right to reject those certificates. The run is left out rather than edited.

## Which code the figures in the docs come from

| Runs | Commit | Later changes to the node |
|---|---|---|
| Fault scenarios, power cut, region cut, machine loss | `a1c1bd9` | Hedging after a mass failure, priority, readiness |
| The sweep on 24 machines, 2,000 validators, peak load | `6ebd07d`, without `e9d5210` | Readiness; no priority on oversubscribed hosts |
| 1,000 validators in `batch` mode, unequal regions, 10 validators | `ffd0f89` | The same |

## The final code against the baseline

An otherwise idle 32-core machine, 1,000 validators, `batch`, 24 rounds a run, alternating. p99 preliminary / full / saved, in ms:

| Run | `08edcad` | `343c433` |
|---|---|---|
| 1 | 540 / 783 / 918 | 1,608 / 2,303 / 2,573 |
| 2 | 1,216 / 2,164 / 2,380 | 583 / 667 / 761 |
| 3 | 1,551 / 2,244 / 2,469 | 670 / 809 / 950 |

Both commits have a fast state and a slow one with thousands of hedges, and the ranges overlap. No gain is claimed.
