# Damage to `active.log` stayed unnoticed until a restart

**Found by** an independent test of restores, by a model. One flipped bit in a frame header on 2 of 4 running validators, and a later restart
of all, halted the chain for good.

**Cause.** Only a start read frame headers. A deleted `active.log` was not noticed either, so the validator signed as saved what was in no file.

**Fix.** The scrub checks the active segment's headers every 10 s, and each sync checks that the path still names the open file. The writer then
seals the segment, or a copy of it made through the open descriptor, and writes its votes from memory to a new one. Stopping instead would turn
the damage into a lost log.

**Tests.** `damage_to_every_active_log_is_found_in_time_for_a_restart_of_all`, and the last four in `crates/storage/tests/log/scrub.rs`.

**Cost.** Two `stat` calls for each sync, and a read of up to 4,096 pages every 10 s. Damage to a stopped validator, or in the last seconds before
a crash, still loses the log.
