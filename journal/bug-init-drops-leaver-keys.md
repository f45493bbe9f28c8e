# `init --upstream` for a leaver succeeded, and the node then did not start

**Found by** an independent test, by a model, and by 10 of the first 12 seeds of [the random procedures](random-procedures.md). A leaver had erased `vote.key`, and lost `config.toml`.
Each start ended with `belongs to validator 0 of the genesis, expected a follower without keys`.

**Cause.** `init` took a directory without `vote.key` for one without keys, whereas a start also accepts the record of an erasure.

**Fix.** `init` reads the keys with the function that a start uses.

**Test.** `leaver_starts_again_after_init_has_replaced_its_configuration`.
