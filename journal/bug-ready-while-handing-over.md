# `/health/ready` answered 200 during a handover

**Found by** an independent test of the operator's tools, by a model. For up to 10 s after SIGTERM every submission got 503, while load
balancers were told that the validator was ready.

**Cause.** Only the submission path knew of the handover. The API's state became `syncing` after it.

**Fix.** The API's shutdown state begins at SIGTERM. Accepting submissions during the handover was rejected: the pool is lost at the exit.

**Cost.** Open waits and streams end with `syncing` at SIGTERM, and not at the exit, so a wait that would have completed in between is resent elsewhere.

**Test.** `a_validator_that_hands_over_fails_its_health_check_whenever_it_refuses_submissions` in `crates/cli/tests/process/readiness.rs`.
