# A move erased the mark of a restore

**Found by** an independent test of the fix for restores, by a model. Three restored validators were halted, as intended. Their directories were then moved as the manual said, with
`mark-current`, and the chain forked.

**Cause.** `mark-restored` and a recognized copy were one state. An operator who vouches for a move says nothing about an earlier restore.

**Fix.** The segment header keeps the two apart, and `mark-current` refuses a restored log without `--undo-mark-restored`. That flag exists so
that a mistaken mark cannot halt a chain for good. The manual moves only a `confirmed` log.

**Test.** `a_log_that_is_marked_restored_is_marked_current_only_on_request_also_after_a_move`. **Cost.** None.

The same test found that `mark-restored` reported success on a disk that was not mounted, whose log then started unmarked. It fails if it finds
no segment: `a_missing_or_empty_data_directory_is_not_reported_as_marked`.
