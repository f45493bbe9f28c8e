# A validator's last data directory inherits the mark of a restore

**Found by** an independent test of restores, by a model. Two of four validators got a backup and `mark-restored`, and the chain halted.
With their last directories back, both showed `copy`, and it stayed halted. `--undo-mark-restored` resumed it, but its help and error message forbade that use.

**Cause.** The floor file passes the mark to every log, since the marked one may be in the mount point of a rolled-back disk.

**Reduced.** The help, the error message and docs/operations.md now name this case. The command is still needed.

**Rejected on paper.** Exempting a log at the floor file's position. A snapshot from since the last start has that position too, and could then vote twice.

**Test.** `last_directory_that_replaces_a_marked_backup_is_current` is expected to fail.
