# The floor file's segment number erred in both directions

**Found by** an independent test of the operator's tools, and one of the core, each by a model.

| Symptom | Cause | Fix |
|---|---|---|
| A second `mark-current` accepted a log that the first had refused as old | The mark of a copy adds a segment, so the log reached the number in the floor file | The header records `Origin::Outdated`, and such a log is behind any floor file until its next floor. `mark-restored` compares first too |
| `mark-current` refused a current copy, and the chain stayed halted, after the validator had run alone on the original | Each start added a segment, and an idle sync stored its number | The segment begins with the first vote or floor of the start |
| After `mark-current`, a short run on the original reached the same number, and the stale copy was resumed. An idle start on the marked copy outdated the original | The mark added a segment | Both marks rewrite the header |
| A rolled-back log with one flipped bit was resumed | Its recovery added a segment, or raised the floor, before the comparison | The position on the disk is compared |
| `floor_file` could lie in the data directory, through `..` or a symbolic link | The paths were compared as text | They are resolved as far as they exist |

Marking the copy in its existing header was rejected: a catch-up adds segments too. So was delaying only the write of the number: idle starts would then put the original ahead of a copy that has voted.

**Limits.** A crash between the recovery from damage and the comparison loses that evidence. A catch-up or damage can still add a segment without a vote, which outdates an earlier copy.

**Tests.** `outdated_log_stays_outdated_after_further_segments`, the last two in `copies.rs`, `start_without_a_vote_leaves_an_earlier_copy_current`, and two further cases of `wrong_or_unreadable_floor_file_stops_the_start_and_is_not_written`.

**Cost.** The syncs of that segment move from the start to its first vote or floor, and the floor file may be written once more.
