# At the limit of threads, one request aborted the validator

**Found by** an independent test of public bug reports against the system, by a model. With `RLIMIT_NPROC` reached, `GET /v1/blocks/1` ended in SIGABRT.

**Cause.** `spawn_blocking` panics if it cannot create a thread.

**Fix.** Each job queue starts its own thread with its first job and keeps it. If that fails, the request gets 429. Starting all of them with the process was rejected: seven more
threads each would take 4,000 validators on one machine past the default limit of 32,768 process ids.

**Cost.** Up to seven idle threads on a validator that has served each kind of read.

**Test.** `crates/api/tests/threads.rs`.
