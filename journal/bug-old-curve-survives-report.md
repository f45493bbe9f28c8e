# A report left the curves of an earlier one

A lead of an independent test of the harness and monitoring, by a model.

**Cause.** A report with fewer setups did not overwrite each `finality-N.svg`.

**Fix.** It first deletes those of the setups in the earlier `report.json`. A pattern would also match a user's `finality-2027.svg`.

**Test.** `report_deletes_the_curves_of_setups_that_it_no_longer_has`.
