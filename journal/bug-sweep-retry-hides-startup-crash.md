# A resumed sweep hid a validator that crashed during the start

**Found by** an independent test of the harness, by a model, as a lead. A new test showed it.

**Cause.** A sweep retries a failed run unless its histories show a violation, and a history begins only after the start. So the retry set the record aside, and the verdict could be "yes".

**Fix.** A validator that a signal ends during the start is a violation of availability in `failure.json`. An exit with an error, as for a port in use, is still retried.

**Test.** `run_whose_validator_crashed_at_the_start_is_not_retried`.

**Limit.** On several hosts this covers the validators of host 0. The others report a failure as text.
