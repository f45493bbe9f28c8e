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

**Test.** `follower_has_the_same_limit_in_serial_mode` and `acceptance_in_blocks_that_no_audit_has_read_is_unverified`. Only the tester's scripts show the other four.
