# Closing the terminal of `devnet` left `cluster.json` behind

**Found by** an independent test of the operator's tools, by a model.

**Cause.** SIGHUP had its default action, so the cleanup never ran.

**Fix.** SIGHUP stops the devnet like SIGTERM, unless the process inherited it as ignored: a handler would otherwise break `nohup`.

An audit of all removals also found that `devnet` deleted `genesis.json` and `validators/` beside a leftover `devnet.partial.json`, although a
user may have run or replaced those files. They move to `quarantine-N`.

**Tests.** `sighup_stops_the_devnet_and_removes_its_manifest_except_under_nohup`, `an_interrupted_setup_is_redone_and_a_complete_one_is_kept`.

**Cost.** None.
