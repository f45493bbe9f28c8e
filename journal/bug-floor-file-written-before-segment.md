# A start voted without advancing the floor file

**Found by** an independent test of the core, by a model. It was a regression of [the check that the file is writable](bug-remounted-disk-is-rollback.md), in no release.

**Symptom.** After `mark-current`, or a start on the empty mount point, a snapshot from before the next start passed for current. Two such rollbacks among four validators saved two blocks at one height.

**Cause.** A process wrote the file once, and again for each new floor. The check used up that write before the start had begun its segment.

**Fix.** The schedule is gone. Every sync writes the file if it differs from the log's position.

**Test.** `floor_file_holds_the_position_of_the_log_after_each_sync`.

**Cost.** One sync of the floor file for each segment.
