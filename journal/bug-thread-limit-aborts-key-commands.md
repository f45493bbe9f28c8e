# A limit on threads aborted the commands that handle keys

**Found by** a model, in a search for the mistake of [the validator's abort](bug-thread-limit-aborts-validator.md) elsewhere.

**Cause.** `keygen`, `genesis`, `init`, the check of a genesis and the calibration panicked if a thread could not start.

**Fix.** The calling thread does that work, and erases its stack in the same way.

**Test.** `crates/crypto/tests/thread_limit.rs`, in which `pthread_create` always fails.

**Cost.** Only at that limit: the work takes longer, and a secret can stay in the caller's registers until they are reused.
