# Two ways in which `scrub.progress` lacked known damage

**Found by** an independent test of storage, by a model.

| Symptom | Cause | Fix |
|---|---|---|
| A read found damage, and the validator was stopped at once. After its restart it cast store votes | Only the scrub's steps stored damage, every 2 s | A shutdown stores it too |
| After a bad sector in that file, the scrub stored nothing. A start that had to record suspect heights then failed | A write of a part of a page must first read it | Such a file is deleted and written again |

**Limits.** A crash still forgets what a read found in its last 2 s, as does a shutdown while a step is blocked for over 1 s. The next read or pass finds it again.

**Tests.** `a_stop_stores_the_damage_that_a_read_has_just_found` and `unreadable_progress_file_is_replaced`.

**Cost.** A validator with damaged blocks takes up to 1 s and two syncs longer to exit.
