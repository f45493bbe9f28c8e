# A validator with an empty disk briefly reported its vote log as unconfirmed

**Found by** an independent test of changes, by a model, in 15 of 24 starts.

**Cause.** Such a validator catches up as a follower, whose health has the default `vote_log`. The status showed that value from the change of the role until the validator's first pass.
`epoch approve` reads it, and would not have waited for its block. No vote was affected.

**Fix.** The change of the role discards the health's time, so `vote_log` is null as at the start of a process.

**Test.** `a_promoted_follower_has_no_vote_log_until_the_validator_reports_one`.
