# The floor file's segment number erred in both directions

**Found by** an independent test of the operator's tools, by a model.

| Symptom | Cause | Fix |
|---|---|---|
| A second `mark-current` accepted a log that the first had refused as old | The mark of a copy adds a segment, so the log reached the number in the floor file | The header records `Origin::Outdated`, and such a log counts as segment 0 until its next floor. `mark-restored` compares first too |
| `mark-current` refused a current copy, and the chain stayed halted, after the validator had run alone on the original | Each start added a segment, and an idle sync stored its number | The segment begins with the first vote or floor of the start |
| `floor_file` could lie in the data directory, through `..` or a symbolic link | The paths were compared as text | They are resolved as far as they exist |

Marking the copy in its existing header was rejected: a catch-up adds segments too. So was delaying only the write of the number: idle starts would then put the original ahead of a copy that has voted.

**Limit.** A rolled-back log whose active segment is also damaged gains a segment before the comparison. If it is behind by one start without a floor, it then needs `mark-restored`.

**Tests.** `outdated_log_stays_outdated_after_further_segments`, `start_without_a_vote_leaves_an_earlier_copy_current`, and two further cases of `wrong_or_unreadable_floor_file_stops_the_start_and_is_not_written`.

**Cost.** The syncs of that segment move from the start to its first vote or floor, and the floor file may be written once more.
