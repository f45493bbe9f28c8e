# A data disk that is mounted again is a rollback

**Found by** an independent test of the operator's tools, by a model, as a lead. It was judged from the code, and not run on processes.

**Symptom.** A validator starts on an empty mount point, gets a floor and votes. Later its disk is mounted again. That log lacks the votes in between, and is still in its original file.
During a halt it is resumed unless a peer shows such a vote, and can then cast a conflicting one. It counts among the f, so a fork takes more than f such or otherwise faulty validators.

**Why it is not detected.** The disk is as it would be after a plain stop, and the mount hides the newer log.

| Rejected | Why |
|---|---|
| A record of the latest log beside the keys | The service cannot write there, and a restore of the keys rolls it back |
| Refuse to start on an empty directory | The keys alone are promised to suffice for a restore |

**Outcome.** Not fixed. The manual lists the case with rollbacks, which need `mark-restored`. The model's `resumed_old_log_counts_among_the_f` shows the limit.
