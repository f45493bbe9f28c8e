# A killed `dkg` left a copy of the share, which a leaver's erasure missed

**Found by** an independent test, by a model. After a SIGKILL at the end of `dkg`, `setup-*/result.share` or a temporary file kept the share.

**Cause.** `dkg` passed the share to `init` in a file, and nothing removed the temporary file of an interrupted write.

**Fix.** The share passes in memory. The end of `dkg`, a repeated `dkg` and a leaver's erasure remove the directories of setup chains, and each temporary file with a vote key or a share.
A temporary file with a second link is only unlinked, because its content is the installed key.

**Tests.** `erasure_covers_leftover_copies_and_goes_on_after_a_failure`, and the repeated command in `operators_get_one_genesis_although_one_first_has_other_options_and_one_crashes`.

**Cost.** A finished `dkg` also removes the directories of earlier attempts.
