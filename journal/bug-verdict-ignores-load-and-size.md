# The verdict was "yes" without a completed transaction, or for another set size

**Found by** an independent test, by a model, on real runs. Its scripts are `verdict-ignores-refused-load`, `verdict-ignores-set-size`, `report-omits-failed-batches` and `sweep-omits-doubled-size`.

**Symptom.** A sweep whose transactions were all refused answered "yes", as did one whose set had shrunk from 12 to 4 in the warm-up. The page said "0 of 222 failed" beside 13,200 refused batched transactions. A sweep for 300 validators never ran 600.

**Cause.** The verdict read only rounds and the size of the genesis. Nothing in the report read the batches.

**Fix.** `load.rs` counts the whole load once, for the verdict, the page and the exports. A "yes" needs 99.9% of it, and states a transaction's p99. Rounds of another size disqualify a point. The default sizes include N and 2N.

**Test.** `yes_needs_the_whole_load_to_succeed`, `rounds_of_another_set_size_are_no_evidence` and `default_sizes_include_the_current_one_and_its_double`.
