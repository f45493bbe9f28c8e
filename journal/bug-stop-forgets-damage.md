# Three ways in which `scrub.progress` lacked known damage

**Found by** an independent test of storage, by a model.

| Symptom | Cause | Fix |
|---|---|---|
| A read found damage, and the validator was stopped at once. After its restart it cast store votes | Only the scrub's steps stored damage, every 2 s | A thread of its own stores it at once, and a shutdown waits for that |
| A power cut destroyed the file, with the damage in it | An update without new damage was written in place, with no sync | With any damage or suspect, it is replaced by a durable rename |
| After a bad sector in that file, the scrub stored nothing. A start that had to record suspect heights then failed | A write of a part of a page must first read it | Such a file is replaced too |

**Tried in vain.** Storing it only at a shutdown, after up to 1 s for the running step. Slow reads outlasted that wait.

**Limit.** A crash between the failed read and that write still forgets the damage. The next read or pass finds it again.

**Tests.** `a_stop_stores_the_damage_that_a_read_has_just_found`, `progress_with_damage_is_replaced_durably_and_never_overwritten` and `unreadable_progress_file_is_replaced`.

**Cost.** Until its repairs are sealed, each update of that file takes three syncs. A pass updates it every 2 s.
