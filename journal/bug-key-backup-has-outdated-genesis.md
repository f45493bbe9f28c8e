# The one-time backup of the keys restored outdated addresses

**Found by** an independent test of the operator's tools, by a model. After two validators had moved, one that was restored from its backup could not reach t peers, and never voted.

**Cause.** The manual said to back up once, but `set-address` and parameter edits change files of that backup, and the chain id covers neither.

**Fix.** The manual and the output of `set-address` ask for a new backup, and the restore procedure says how to update an older one. No code can
repair it: a validator has no trusted source of addresses but its genesis.

**Test.** `a_backup_of_the_keys_from_before_a_move_is_restored_as_written` in `crates/cli/tests/process/operations.rs` follows the manual. **Cost.** A backup after each such change.
