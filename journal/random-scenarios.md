# Random scenarios test the harness

**Problem.** Six bugs in which [the harness blamed a correct cluster](bug-harness-blames-correct-cluster.md) each needed a combination of keys that no test had.

**Design.** `bench_random.rs` draws a valid scenario from a seed: the mode, an interval of 0.1 to 6 s, up to three regions, followers, archives, a retention, batches or the ledger, up to two changes, and up to
three faults. At most one node is faulty beyond crashes and partitions. The run must write results without a violation. It may be unverified, since a change with 6 s blocks outlasts it, and so may anything on a busy machine.
CI runs four short seeds. `TIERCERT_SCENARIO_SEEDS=FIRST..END` runs others.

Random histories without processes were rejected on paper: they would repeat the check's own idea of a correct cluster, and could not abort.

**Results.** Seeds 0 to 420 ran once each on a release build with overflow checks, on 32 cores with a load average of 250 to 550. None overflowed, and none found a bug in the validators.

| Seeds | What happened | Cause | Fix | Test |
|---|---|---|---|---|
| 162, 194 | "The chain halted" | A handover needs a full certificate, and `serial` mode has none after its combiner has failed | That wait is exempt, and the change unverified | `serial_mode_may_halt_only_while_a_change_awaits_a_full_certificate` |
| 310, 418 | "The cluster did not start", after 180 s | The start waits for a saved block, and the combiner of `serial` mode was offline | In that mode, with a fault from the start, preliminary blocks suffice after 60 s | `serial_run_whose_combiner_is_offline_has_timeouts_instead_of_failing_to_start` |
| 27, 59, 148 | Unverified catch-ups | [The first version of that check](bug-run-passes-without-an-outcome.md) | There | There |

Seeds 421 to 520 ran after these fixes. Ten of them were unverified with run queues of 1 to 7 s a block, and ran again at a higher priority. Eight then passed, and one had an unfinished change.
Seed 448 found a bug in the node, once in two runs: a joiner aborted on SIGTERM, since it dropped a pending request outside its runtime.

With 6 s blocks, a wiped validator needed 21.5 s to be ready (seed 391, with a longer deadline).

**Not drawn:** several hosts, emulated packets, more than 7 validators, and runs that are long enough to prune.
