# Failed repeats counted as one

**Found by** an independent test of the harness, by a model. Three failed runs of one scenario appeared as one in the report.

**Cause.** Copies were recognized by equal records, and the record had no seed.

**Fix.** `failure.json` has the seed. The chain id was rejected, since a run can fail before it has one.

**Test.** `failed_repeats_count_separately_in_a_report`.

**Cost.** None. Attempts with the same seed and message still count once.
