# The log gave a joiner a margin of -9, and a margin of 0 without a down validator

**Found by** independent tests of changes and at full size, by models.

**Cause.** A joiner starts its epoch `ready`, before any survey, and the margin then counts only the joiner itself. It logged 0, and 1 - t once that readiness had ended.
Separately, the margin can be 0 while all validators run: failed links lower it, and it is raised to 0 if surveys fail while blocks become final. The line named neither.

**Fix.** No line has a margin before the epoch's first survey, and `the quorum margin is 0` names its cause. The margin itself is unchanged, so `/v1/status` of a joiner still shows those values until its first survey.

**Tests,** in `crates/sim/tests/log_lines.rs`: `joiner_logs_no_margin_before_its_first_survey` and `margin_of_zero_without_a_down_validator_names_the_links`. The cause of unanswered surveys has no test.
