# One valid batch blocked all submissions until it expired

**Found by** an independent test, by a model. With a CheckTx of 0.3 ms, none of 4,096 transactions became final, and every later submission got 504.

**Cause.** A request was forwarded only after its last check, but its checked entries were rechecked after each Commit. Once those rechecks filled the interval, no new check ran.

**Fix.** The checked part of a request is forwarded within 50 ms, and the mempool holds no more than three quarters of an interval can recheck. See [one owner](submission-owner.md).

**Cost.** What is not checked within 2 s gets 429: 1,524 and 1,792 of that batch were accepted in two runs.

**Test.** `checked_part_of_a_request_is_forwarded_and_no_part_follows_a_refusal` and `light_client_passes_a_heavy_one_whose_excess_is_refused` in `crates/application/tests/application/submissions.rs`.
