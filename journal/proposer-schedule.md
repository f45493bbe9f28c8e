# One proposer schedule, from final blocks

**Problem.** The proposer followed from the block's parent. A block that is both prepared and skipped stays a valid parent, so each one gave later views
another legitimate proposer, until faulty ones split the votes of every view. All figures here are simulated.

| Option | Result |
|---|---|
| Keep the cursor, with plain rotation from six views above the root | An earlier trial: ends the halt, but leaves gaps of 14 to 19 s |
| Each block lists the next 7 proposers | Not built. Reports need about 4 s to drop a validator, and 7 more views would miss "no missed slot after 5 s" |
| No state: the first active one of 9 candidates | Not built. By calculation an offline proposer comes once in 20,000 views, but 4% of captures last over 120 views |
| Substitutes drawn from the threshold signature | Not built. It cannot be steered, but the root has no full certificate yet |
| **Candidates for each view, and a count of the passes** | Chosen |

The candidates depend only on the view, as in consistent hashing. So a prediction five views ahead is wrong only if that validator changes its status.
The reports apply from the second view after their block, because the previous block becomes final at about the time of the proposal.

**The counter could not be removed.** Absence has no proof, so f offline validators and a steered report differ only in their rate of passes: a half
for each view against two. `pass_count` is that test. Unlike the old debt it is read only from the root, and no position depends on it.

| Check | Result |
|---|---|
| 333 of 1,000 offline, 400,000 views | 1 offline proposer |
| 333 of 1,000 steer, 40 runs of 10,000 views | Longest run of turns 37 to 86. They get 52 to 59% of all turns |
| `model schedule --validators 7 --views 100` | 4,091,998 states, no violation. The bound is reached. n = 10 with 24 views did not fit into 12 GB |
| The same for 12 views with `--proposer-by-parent` | A counterexample of 5 views |
| 7 real validators of 0.2.0, killed with three blocks above the tip, and restarted on this code | All three became final, and the chain continued |

The first model started from the genesis and never reached its bound: a capture takes three faulty blocks in a row. It now starts from steered roots.

**The colluding adversary on the old code**, with its steering ported to the cursor: 2 of 2,000 random seeds violate `Gap`, with 15.9 and 21.5 s. With
the old backoff turned off, which leaves only the schedule's defect, 1 of 2,000 does, with 17.9 s.

**Regions are interleaved** in the rotation, so a silent region causes no run of silent proposers. Slowest round after a region of 100 validators falls
silent, median of 12 seeds: 1,467 ms before, and 715 ms with the new schedule and pacemaker on the old overlay.

## A recorded floor erased evidence of an old log

A floor is a view, but commit and store votes name heights. The voter ignored those votes until its root had passed the floor, and then pruned up to
wherever the root was, which catching up had moved far beyond it (seed 7006431). Pruning at every root fixes that seed. It leaves two cases of the same
kind: evidence that arrives before the root reaches the floor, and store votes, which a floor above the tip disabled until the next start. The voter now
keeps the highest unexplained height and an upper bound on the floor's height, and compares them at each root.
