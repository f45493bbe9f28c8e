# A validator's last data directory inherits the mark of a restore

**Found by** an independent test of restores, by a model. Two of four validators got a backup and `mark-restored`, and the chain halted.
With their last directories back, both showed `copy`, and it stayed halted. `--undo-mark-restored` resumed it, but its help and error message forbade that use.

**Cause.** The floor file passes the mark to every log, since the marked one may be in the mount point of a rolled-back disk.

**Reduced.** The help, the error message and docs/operations.md now name this case. The command is still needed.

**Rejected on paper.** Exempting a log at the floor file's position. A snapshot from since the last start has that position too, and could then vote twice.

**Tried.** The steps of this case differ from those of `restore_mark_on_a_mount_point_applies_to_the_disk_until_it_recovers`, which must yield a copy, only by one start on the marked log.
So that start was made to clear the floor file's mark. Both cases then gave their expected result. But an operator can also start on the mount point before noticing the missing disk,
and a rolled-back log without its last vote then passed for current. `start_on_a_marked_copy_does_not_hide_the_rollback_of_the_disk` shows that, and the change was reverted.

**Also rejected on paper.** Recording every vote's position in the floor file, and exempting the log that matches. It puts a second file on the path of each vote.
A snapshot of the whole machine rolls that file back too, and every file is then as in this case.

**No rule on the files can fix it.** A snapshot of the whole machine equals a machine that was killed at that moment. So the current directory of this case and a rolled-back one that has
since voted have the same bytes, inodes and floor file, after the same commands. Only the operator or t peers can tell them apart, and those are the two ways in which the mark ends.

**Test.** `last_directory_that_replaces_a_marked_backup_is_current` is expected to fail.
