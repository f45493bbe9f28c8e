# A reader of old results caused 429 for transfers that executed

**Found by** an independent test, by a model, on real processes.

**Symptom.** Beside 1,500 connections of one address, a wallet that waited for its result got 429, which means refused. Its transfers executed, so it could pay twice.

**Cause.** An error of the wait kept its code after the submission. And the queues of reads served jobs in order of arrival: only searches and replication had turns, each with its own copy of them.

**Fix.** After the submission, an overload is a 504. The turns moved into `JobQueue`, so every queue has them.

**Test.** `overload_after_a_submission_is_an_unknown_outcome` and `job_waits_for_one_job_of_a_heavy_client`.
