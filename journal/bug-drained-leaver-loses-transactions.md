# `drain` succeeded on a leaver whose transactions were not saved

**Found by** an independent test, by a model. The epoch ended during the trial. At exit status 0, 100 to 250 accepted transactions were in no block, and up to 34 were lost.

**Cause.** The change of role confirmed every waiting command, and a follower confirmed each new one at once.

**Fix.** The command continues on the follower, which refuses clients and answers once its pool is saved or expired. See [process-state](process-state.md).

**Cost.** A follower's drain waits for its pool, fails if the follower is not ready meanwhile, and lasts until `drain --undo`.

**Test.** `drain_that_outlasts_the_epoch_of_a_leaver_waits_for_its_transactions` in `crates/cli/tests/process/changes/roles.rs`, and `drain_of_a_follower_succeeds_only_once_its_transactions_are_saved` in `crates/cli/tests/process/forwarding.rs`.
