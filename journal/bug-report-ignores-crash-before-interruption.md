# The verdict was "yes" over an interrupted run with a crash

**Found by** an independent test of the harness fixes, by a model.

**Symptom.** A validator crashed in the last run of a sweep, which was then interrupted. `bench check` reported the crash, but the report
said "yes", and the resumed sweep set the history aside.

**Cause.** Nothing judged the history of a failed run, and only a failure at the doubled size prevented a "yes".

**Fix.** The report checks the histories of each run without a summary, and a violation gives "no". A sweep does not retry such a run. Any
failed run or unverified promise prevents a "yes". A history is marked as finished only after its audit, since an interruption between the
two would otherwise read as lost disks.

**Test.** `failed_run_has_the_violations_of_its_history`, `interrupted_run_that_broke_a_promise_is_not_retried`,
`a_crash_or_a_failed_run_prevents_a_yes`, `unverified_promise_at_any_size_prevents_a_yes`.

**Cost and alternatives.** A report reads those histories, and refuses a damaged one. Storing the violations in `failure.json` would miss a
killed harness.
