# A run passed although a catch-up, a change or a fault had no outcome

**Found by** an independent test, by a model, without a script: a wiped validator on a pruned chain, and a partition at full size.

**Symptom.** Exit status 0 beside "catch-up not observed" or "UNFINISHED", unless the scenario had a limit on that. A second change that never started was absent from the summary.
`bench dkg` ignored `[expect]` and every fault but an absence.

**Cause.** Only limits judged these, and limits are optional.

**Fix.** `check/outcomes.rs` lists each as unverified, which fails the run and prevents a "yes". It is no violation, since a record cannot tell "never" from "later". The history names
the targets that still lag, so a second fault on one of them does not excuse the others. `bench dkg` refuses what it would ignore.

Random scenarios corrected the first version twice:

| First version | What it blamed | Now |
|---|---|---|
| Caught up means the measured `catch_up_s`, whose block may be 1.5 s old | All 11 nodes of a starved chain with rounds of 3 s | Serving a block from after the fault as `latest` is enough. `catch_up_s` and its limit are unchanged |
| A node that receives from a quorum must catch up | A validator that cannot send, and a leaver behind a partition | Only those on the quorum's side of every partition |

**Tests.** `crates/bench/tests/histories/outcomes.rs`, and `dkg_refuses_limits_and_faults_that_it_would_ignore`.

**Cost.** A scenario that ends during a change or a catch-up now exits with 1. A longer `deadline_ms` gives it time.
