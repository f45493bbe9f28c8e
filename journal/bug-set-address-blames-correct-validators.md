# Correct validators were blamed during a move

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** Between the groups of a `set-address` procedure, 7 to 19 of 40 correct validators had a `tiercert_invalid_inputs_total` series.

The cause, the fix, the tests and the cost are those of `bug-set-address-stalls-finality.md`.
