# The restart floor is P+3

## The problem

A validator that restarts cannot tell an old disk from a current one. On the first path it takes t answers, whose
highest view is P, and casts no vote up to a floor. Once the cluster has passed that floor, it no longer counts among
the f. The design chose P+2.

P+2 does keep a validator from voting twice on the first path. But it ends the fault one view too early. At n = 4,
with one validator faulty at a time:

1. View 1 is skipped. Only A holds that proof, and it prepares X in view 2.
2. A restarts from an old disk, resumes by the second path, and prepares Y in view 2.
3. A loses its disk. Its peers answer view 0, so its floor is 2.
4. X gets its prepare proof. A passes its floor, and no longer counts.
5. A validator that prepared X restarts from an old disk, resumes on answers of view 1, and prepares Y. So does the one
   that has not voted. Y is prepared too.
6. X is committed in view 2, and a child of Y in view 3. P1 is broken.

`three_sequential_disk_faults_break_p1_only_with_floor_p_plus_2` replays this on the chain model. With P+3, step 4 is
not enabled. The earlier searches missed it because all deep ones used `--single-payload`, with which X and Y are one
block, and none had three disk faults in three views.

## The argument for P+3

Every vote is durable with a proof of the previous view. On the second path, the fault of an old disk ends at the same
distance from its answers as on the first.

**Lemma.** If a proof of view w exists, every recovery that begins later gets P >= w-1. The t voters of w and the t
answers share f+1 validators. (On the second path, the validator's own log is one of the t.) One of them was not faulty
when the query began. Its log held a proof of w-1, or by induction it had since passed a floor of at least w. If it has
a disk fault before it answers, it answers the first path only after a recovery of its own, to which the induction
applies. The second path takes answers of recovering peers too, so it must count only peers that ran without a restart
since one instant.

**No f+1 double voters.** Let a validator vote in view v, have a disk fault, and vote in v again. A proof of v-1 existed, so
each of its later recoveries has P >= v-2, and its fault lasts until a proof of v+1 exists. Any recovery that begins
after that proof has P >= v, and casts no vote in v. So all double voters of v are faulty at the moment of that proof,
and they number at most f. Two conflicting quorums need f+1. With P+2 the fault ends at the proof of v, when a recovery
can still get P = v-1 and vote in v.

This is a proof on paper, for every n. The searches confirm it for n = 4 to 7.

## How to search it

| Option | Result |
|---|---|
| The chain model with two payloads | 12.9 million states for 3 views with a Byzantine validator and one disk fault. 2 views with 2 disk faults and the deadlock check did not finish in 120 s. Three faults in three views are out of reach |
| Scripted traces | They show a counterexample, but not its absence. One is kept as a test |
| **A window around one view, with no blocks** | 4,360 states at n = 4, for any number of views and faults. It finds the counterexample to P+2 unaided, in 17 steps |

The window model looks for two conflicting quorums in one view, because P1 follows from their absence. Its
abstractions only add executions. So "no violation" carries over to the rules, but each counterexample must be read.
`docs/promises.md` has the bounds and the state counts.

At n = 7 with two disk faults at a time, an early formulation passed 176 million states without finishing. Counting
first and second votes instead of naming the blocks, and rounding down the logs of correct validators that are two views
behind, brought the search for two blocks to 3.5 million. Their separate gains were not measured. The search for a commit
quorum with a skip proof held 9 GB after four minutes, and was stopped. Counting commit and skip votes alike
(`two-decisions`) includes that conflict, and takes 5.8 million states. At n = 7 with one Byzantine validator and the
deadlock check, that change alone gives 30,514 states instead of 559,749.

## What else the searches found

| Weakening | Result | The rule |
|---|---|---|
| `unconfirmed-answers` | Two prepared blocks at n = 7: peers get old disks one after the other during one query, and each answers low | The second path counts only peers that were running at one instant |
| `pass-without-justification` | Deadlock at n = 4: disk faults in sequence erase the proof of a view from every disk | A floor is passed only with the whole justification of the next view in the log |

## What failed

- **Three false counterexamples to P+3,** all from rounding.
  - With `--views-below 3` at n = 7, a floor in the tracked view is rounded down to minus infinity. The searches with 4
    and 5 views below have no violation.
  - With `--views-above 2`, a correct validator forgot that it had left the tracked view. Such a log is no longer rounded.
  - With intact restarts at n = 7, a rounded log answered a query that began before it fell behind. It is now rounded only
    when no open query lacks its answer.
- **The comparison with the real voter missed two of its first 16 mutants.** It never gave the voter an unprepared parent,
  so rule 1 was not the reason for rejecting the child. And it did not require the votes of rule 5 to be logged. Weakening
  the model had shown neither gap: only mutating the voter did.
- **t-1 answers no longer break P1 in the chain model's 3 views,** because the floor 3 covers them all, and 4 views ran
  out of 7 GB. The window model catches that weakening as two prepared blocks.

## The tie to the code

Running the real voter inside the searches would put blocks, certificates and logs into each state. Instead both models
share one small `Replica`, and a third search runs it in lockstep with the real voter, attempting every step on both.
`crates/sim/check-conformance.sh` shows that each defect of the real voter in `voter-mutants.tsv` fails it.
