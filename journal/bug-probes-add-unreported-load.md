# Probes added unreported load

**Found by** an independent test, by a model, on real runs. Its script is `probes-add-unreported-load`.

**Symptom.** With changes or followers, each host submitted up to 100 transactions a second of its own. A load of 70% of the capacity got 429, and the published doubling carried up to 2,400 a second more than it states.

**Cause.** The rate was fixed for each host.

**Fix.** All hosts together send 2% of the load, and at least 10 a second, and the summary counts them. A small cluster therefore has fewer of them in flight at a handover than before; `history/` checks that with its whole load.

**Test.** `catch_up_of_a_leaver_is_measured_and_probes_add_ten_transactions_a_second`.
