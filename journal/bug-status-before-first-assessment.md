# The first status of a start showed a copied log as unconfirmed

**Found by** `remounted_disk_waits_during_a_halt_and_then_recovers`, which failed once on a loaded machine.

**Cause.** The API answers before the protocol thread has published anything, and served the defaults: `"vote_log": "unconfirmed"`, a margin of 0 and no down validator.

**Fix.** Until then `vote_log` is null, and the rest is as for a [blocked thread](bug-margin-frozen-on-hung-disk.md).

**Test.** `the_status_has_no_vote_log_and_no_quorum_before_the_protocol_thread_has_run`.
