# The searches and fault timings of 0.2.0

These tables were in the manual, where each change of the code outdated them. They are the results of version 0.2.0.
Run a search with `tiercert-sim --threads 3 model ARGUMENTS`.

## Any number of views and faults: `model window`

This search looks in an arbitrary view for two quorums that conflict. If there are none, P1 holds. Validators get old or
empty disks any number of times, with at most f faulty at a time, and the answers of one recovery arrive at different
times. `--conflict two-blocks` looks for two prepared blocks. `--conflict two-decisions` includes a commit quorum beside
a skip proof. `--restarts K` adds any number of restarts with an intact disk, of K correct validators at a time.

With the floor P+3, each of these searches visits all its states and finds no violation:

| n | Arguments | States, `two-blocks` | States, `two-decisions` |
|---|---|---|---|
| 4 | `--deadlock` | 4,360 | 5,690 |
| 4 | `--deadlock --views-below 6 --views-above 3` | 43,170 | 81,899 |
| 4 | `--deadlock --restarts 4` | 915,430 | 1,595,086 |
| 4 | `--deadlock --byzantine 1 --restarts 3` | 2,230 | 2,872 |
| 4 | `--byzantine 1 --empty-disks`: any number at once, beyond the fault bound | 42,550 | 43,173 |
| 5 | `--deadlock --validators 5` | 6,570 | 8,538 |
| 6 | `--deadlock --validators 6` | 9,074 | 11,696 |
| 7 | `--deadlock --validators 7`: two disk faults at a time | 12,248,199 | 19,861,104 |
| 7 | `--deadlock --validators 7 --byzantine 1` | 20,637 | 30,514 |
| 7 | `--deadlock --validators 7 --byzantine 1 --restarts 1` | 1,789,020 | 3,729,194 |
| 7 | `--deadlock --validators 7 --byzantine 2 --restarts 5` | 86,985 | 158,121 |

With the floor P+2 (`--conflict two-blocks --weakening floor-plus-two`), it finds two prepared blocks at n = 4 after three
disk faults in sequence, and also at n = 7.

No search has exhausted n above 7, or any bounds at n = 5 to 7 with intact restarts other than those in the table.
[The argument for P+3](restart-floor.md) covers every n. The search rounds views outside its window down, which
only adds executions, so too small a window gives false counterexamples: `--views-below 3` does at n = 7.

## Whole chains: `model`

This search checks P1 directly, at n = 4 and for a few views and faults. `--deadlock` adds that the correct validators
alone can finalize a block from every state. With `--single-payload`, the proposals of one view differ only in their
parent, which hides forks between two blocks with one parent. These searches find no violation:

| Arguments | States |
|---|---|
| `--byzantine --views 3` | 143,906 |
| `--byzantine --views 3 --disk-faults 1` | 12,851,344 |
| `--byzantine --views 2 --restarts 2 --deadlock` | 242,639 |
| `--byzantine --views 4 --single-payload` | 1,115,493 |

## The real voter: `model conformance`

Both models share one small state machine for a validator. This search runs it in lockstep with the voter of
`tiercert-consensus`, from every history of proofs in 3 views (`--views 4`: 310,974 states). It attempts each vote, restart
and recovery step on both. They must permit the same steps, and the real log must hold the proofs that the models assume.

`crates/sim/check-conformance.sh` applies 17 defects to a copy of the real voter: at least one for each of the five rules,
and others for the floor, the second path and the log. Each fails the comparison.

The comparison omits proposing, slots, transactions, store votes, pruning at a final block, evidence of an old log, and
how the protocol collects answers. The unit tests and the simulator cover those.

## Fault timings

Simulated, with 100 validators, one-way delays of 20, 80 and 150 ms and empty blocks. A round lasts from its slot until the
slowest correct validator has the full certificate. The median and the worst are over 40 seeds, each with its slowest round.

| Fault | Limit | Median | Worst |
|---|---|---|---|
| 2% or f validators killed | No missed slot after 5 s | 0 | 0 |
| The proposer killed or paused | 1.5 s a round | 0.75 s | 0.79 s |
| A combiner, an aggregator and a merger killed, paused, corrupt or withholding | 1.5 s a round | 0.35 s | 0.79 s |
| A shard without a working combiner, at 31 and 100 validators | 1.5 s a round | 0.80 s | 1.41 s |
| f validators corrupt or withholding | 10 s a round | 1.09 s | 1.33 s |
| f validators fall silent | 1.5 s a round | 0.81 s | 1.36 s |
| A quarter killed, and restarted | 3 s a round | 0.63 s | 0.91 s |
| Exactly t left, 2% bad signatures and shares | 10 s a round | 2.01 s | 3.58 s |
| Quorum lost | Refusals within 3 s | 2.62 s | 2.78 s |
| Quorum restored | Finality within 3 s | 0.74 s | 2.10 s |
| All killed at once | Saved within 15 s | 0.64 s | 0.80 s |
| Old or empty disk, 10 validators | 10 ms a block, which is 50 times the block rate | 0.45 ms | 1.63 ms |
| One clock 5 hours ahead | 1.5 s a round | 0.69 s | 0.76 s |
| The proposer paused 10 s after a slow period, 4 validators | Under 2 s a round | 0.84 s | 1.13 s |

## A repetition for 0.5.0

These ran again at 1c40c5d9, without a violation:

- All searches of whole chains above, and every search in the table of the [handover](handover-review.md#searches), the first four with `--deadlock`.
- Of `model window --conflict two-decisions`, the wider window, four restarts, and the last two rows.
- `model schedule --validators 7 --views 100`, `model conformance` and `model conformance --handover`.

**`model conformance --views 4` found a difference,** in the comparison's own expectation. A resumed validator's root advances to a skipped block of view 3, while it holds a conflicting
prepared block of view 4. That root is final only through a descendant in a later view, and the voter records its floor once it has that proof. The comparison expected the floor at once.
Waiting is the safe side, so the comparison now expects exactly that, and passes with 315,514 states.
