# The manual's procedures in a random order

**Problem.** Each procedure had a test in epoch 0, on a chain where nothing else had happened. Independent tests kept finding halts in combinations: a move after a change, a restore during one.

**Design.** `changes/procedures` draws from 14 procedures, on 4 to 7 real validators under load, on a pruned chain for a third of the seeds, and with the ledger for a third. A stopped validator stays down over later steps.
A change can wait for a joiner meanwhile, be replaced or ended by a forced handover, and lose a validator's disk during its ceremony.
`drain` runs whatever the margin is, and its exit status alone decides on the stop. After each step all running members must be ready and confirmed, and save a transaction.
At the end all restart, and two disjoint groups of f are stopped in turn, which shows wrong files and missing shares.

| Rejected | Why |
|---|---|
| The simulator | These bugs are in commands, files and starts, which it omits |
| A `drain` before every restart | A trial takes over 20 s, and other steps about 3 s. Stops within the f faults need none |

A seed fixes the choices, but not the timing. A trial that fails on a busy machine changes the later steps.

## Findings

| Seeds | Symptom | Cause |
|---|---|---|
| 10 of the first 12 | A leaver's `init` failed | [A bug](bug-init-drops-leaver-keys.md) |
| 1 | A validator with an empty disk stayed in epoch 0 | The test's operator. The validator had moved, its peers of the genesis had left, and the others had not restarted since `set-address`. The manual demands `upstreams` then |
| 2 | `epoch force propose` refused the reports | The test's operators, who had not all restarted since `set-address` in epoch 0. The message names that remedy |

Apart from those, 59 seeds of 30 steps passed on a heavily overloaded machine. The last 22 could also draw the ledger and the interrupted ceremonies.
The two default seeds take 73 s on two cores.

**Not covered:** `dkg`, upgrades, and two operators who act at the same time.
