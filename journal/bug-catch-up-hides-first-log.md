# After a catch-up, a copied first log passed `mark-current`

**Found by** a model, as a lead. A backup from before the first start needs `--never-started`, but no longer did once its validator had run on it during a halt.

**Cause.** The check compared the whole state with an empty one, and a catch-up stores blocks and certificates.

**Fix.** The flag is required for every copy that has neither a floor nor a vote.

**Test.** `a_copied_first_log_that_has_caught_up_still_needs_never_started` in `crates/config/tests/files/setup.rs`.

**Cost.** A current copy also needs the flag if it has never recorded a floor, and all its votes are at or below its last stored block.
