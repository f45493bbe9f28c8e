# `mark-restored` succeeded on an unmounted disk

**Found by** an independent test of storage, by a model. A rolled-back machine started its validator before the data disk was mounted. `mark-restored` then exited with 0,
and after the mount the old log started without a mark.

**Cause.** That start had written a lost log into the mount point, and the command accepted any log.

**Fix.** It exits with 2 for a lost log, with the same hint about the mount as for a missing one.

**Test.** `the_lost_log_of_a_start_on_an_empty_mount_point_is_not_reported_as_marked`.

**Cost.** It also exits with 2 for a restored backup whose log is damaged, and says that this needs no mark.

## A log that had recovered in the mount point

**Found by** an independent test of that fix, by a model. The mount point's log is lost only until it recovers. If it stayed there, a later `mark-restored` on the unmounted disk
marked it and exited with 0. The rolled-back disk then started as `unconfirmed`, in 3 of 3 runs.

**Fix.** The command also sets a flag in the floor file, which is outside the data directory. Every log that is opened with that flag takes over the mark.
The write that ends a replacement clears the flag before any vote, and so does `mark-current --undo-mark-restored`. The file keeps its size, and existing ones still open.

| Rejected on paper | Why |
|---|---|
| Refuse a log that is behind the floor file, or warn | Real backups are behind it too |
| Raise the position in the floor file | `--undo-mark-restored` could not tell that from a later log |

**Tests.** `restore_mark_on_a_mount_point_applies_to_the_disk_until_it_recovers` and `a_restore_mark_applies_to_a_later_data_directory_until_it_is_undone`.

**Cost.** A current directory that is put back after the mark and before the recovery is a `copy` too. During a halt it needs `mark-current --undo-mark-restored`.

**Limit.** If the floor file is unusable, or is itself rolled back after the command, only the first directory has the mark.
The command warned only of an unwritable file, as another independent test by a model showed. It now logs a read error too: `mark_restored_warns_of_an_unreadable_floor_file`.
