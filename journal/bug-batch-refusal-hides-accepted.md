# A batch got a plain 503 although most of it was accepted

**Found by** an independent test, by a model. A validator got SIGTERM or lost its quorum while a batch waited for admission. About 2,600 of its 4,000 transactions became final.

**Cause.** After 250 ms the request raced the protocol thread's reply against the loss of readiness, and copied that refusal to every entry. A dropped reply was a 503 too.

**Fix.** The reply is `Accepted`, `Refused` or `Unknown`, and only the reply refuses. After a loss of readiness the request waits 500 ms more for it, and otherwise answers `timeout`. A `?wait=` at first kept the 503 that 0.5.0 documents, with a new field `error.submitted`.
A client that reads only the status would take that for a refusal, so it is now a 504 that names the cause. Three tests of 0.5.0 expect that status and cause instead.

**Cost.** While the protocol thread is blocked, a plain submission gets 504 after 750 ms instead of 503 after 250 ms.

**Test.** `loss_of_readiness_refuses_nothing_that_the_protocol_thread_has` in `crates/api/tests/server/outcomes.rs`.
