# Three defects of the floor file

**Found by** an independent test of [the floor file](bug-remounted-disk-is-rollback.md), by a model.

| Symptom | Cause | Fix |
|---|---|---|
| A snapshot of the data disk from before the last start was resumed, and with one faulty validator forked the chain. The manual had just claimed to recognize it | A start that resumes its log votes for three views before it records a floor | The file also holds the segment number, which each such start raises |
| `floor_file = "vote.key"` destroyed the key | Any invalid content counted as a damaged floor file | A start refuses a file of over 52 bytes, and a `floor_file` in the data directory |
| A read error stopped every start, and named no remedy | | The message names it. The start still fails: ignoring the file would overwrite the evidence against an old log |

**Tests.** `rollback_to_before_a_start_without_a_new_floor_is_outdated` in `copies.rs`, and `wrong_or_unreadable_floor_file_stops_the_start_and_is_not_written` in `restores.rs`.

**Cost.** One more sync at each start. A file of the earlier layout, which no release has, is ignored once. The segment number had [further defects](bug-floor-file-segment-number.md).
