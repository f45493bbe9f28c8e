# Readers of one block got 429 although one read served them all

**Found by** an independent test of the API fixes, by a model. After some slow reads, most of 1,000 simultaneous requests for one block were refused.

**Cause.** The [bound on queues](bug-resend-search-collapse.md) introduced it. Each reader queued a job, and the estimate priced them all as reads of storage.

**Fix.** Readers that arrive together share one job. Nothing else was tried, and it costs nothing.

**Test.** `readers_that_request_one_block_together_are_all_served` in `crates/api/tests/work.rs`.
