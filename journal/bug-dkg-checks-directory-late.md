# `dkg` noticed an unwritable data directory only after the ceremony

**Found by** an independent test of the setup, by a model.

**Cause.** The ceremony runs in a subdirectory of the keys, and only its last step touched `--data-dir`. A log in that directory, or a `genesis.json` or `share.key` beside the keys, failed as late.

**Fix.** `dkg` first creates the data directory, writes a file there, and checks for those files. It skips that once it has begun to install its result, which it must be able to repeat.

**Test.** `directory_that_cannot_take_the_result_is_refused_before_the_ceremony`.
