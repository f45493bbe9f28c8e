# Resent old transactions got only timeouts

**Found by** an independent test of the HTTP API, by a model. At twice the rate that the search serves, every resend ended in 504, and none in a proof or a 429.

**Cause.** The queue of searches had no admission. Once it was longer than the timeout, each search began just before its deadline, and was cancelled.

**Fix.** A job queue refuses a job at once if its length times the mean duration exceeds the allowed delay, and otherwise when that delay has passed. A search
may wait for half of its timeout. The other storage reads had the same flaw behind a bound of 1,024, and may wait for 2 s. The estimate alone does not suffice: the
first burst arrives before any measurement. An id filter for each block would be faster, but changes the storage format.

**Cost.** A read that would have been answered after more than 2 s in a queue gets 429.

**Test.** `more_resends_than_the_search_can_serve_get_proofs_or_refusals` in `crates/api/tests/work.rs`, and the unit test of `jobs.rs`.
