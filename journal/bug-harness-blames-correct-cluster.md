# The harness blamed a correct cluster, or aborted a valid run

**Found by** an independent test, by a model, on real runs.

**Symptom.** Six cases, each with followers or a change:

| Case | Cause | Fix |
|---|---|---|
| Followers broke P5 in `serial` mode | Their limit was the unbounded one of level saved, and overflowed | They have the finite limit in every mode |
| Probes expired with blocks every 10 s | A fixed lifetime of 10 s | At least three slots, up to 115 s |
| A halt after the whole new set was killed | An epoch was recorded only when a certificate needed it | Each host asks for the next epoch while it waits |
| Lost transactions without the archive's audit | Unread blocks counted as read | Those acceptances are unverified |
| A host with a leaver could not rejoin | It read the erased keys, to approve a finished change | It skips them |
| `rollback_disk` aborted | The backup did not copy subdirectories | It does |

**Cause.** Changes, followers and archives were added to the runs, and not to what judges them.

**Fix.** As in the table.

**Tests,** in the same order:

| Script | Test |
|---|---|
| `serial-follower-false-p5` | `follower_has_the_same_limit_in_serial_mode` |
| `long-interval-false-loss` | `acceptance_outlasts_the_next_slot_at_any_interval` |
| `unrecorded-handover-false-halt` | `handover_is_recorded_although_the_new_set_never_has_a_quorum` |
| `lost-archive-host-false-loss` | `acceptance_in_blocks_that_no_audit_has_read_is_unverified` |
| `host-cannot-rejoin-after-change` | `host_rejoins_after_its_leaver_has_erased_its_keys` |
| `rollback-fault-aborts-run` | `backup_copies_subdirectories` |
