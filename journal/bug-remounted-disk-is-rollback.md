# A data disk that is mounted again passed for current

**Found by** an independent test of the operator's tools, by a model, as a lead.

**Symptom.** A validator starts on an empty mount point, gets a floor and votes. Later its disk is mounted again. That log lacks the votes in between, and is still in its original file.
During a halt it is resumed unless a peer shows such a vote. On four processes with bind mounts, that slip and one faulty validator gave two saved blocks at one height, in
2 of 2 runs that reached the schedule. It took a validator with slow links: otherwise its peers' certificates list it, and the old log becomes `lost`.

**Cause.** The disk is as it would be after a plain stop, and the mount hides the newer log. Nothing outside the data directory recorded that log.

**Fix.** The validator keeps its latest floor in `vote.key.floor`. No log that began empty or as a copy votes before it has recorded a floor, which is above that of every earlier
log. So a log with a lower floor than the file is old: it becomes a copy, and `mark-current` refuses it. That also covers a snapshot of the data disk from before the last start.

- The file is written after the log's sync and before any vote. In the other order, a power cut between the two would turn current logs into copies.
- A start on an empty directory writes no floor until it has recovered, so a slip during a halt leaves the real log current.
- The first analysis rejected such a file, because the service could not write there and a restore of the keys rolls it back. The unit now permits that write, and an old file only detects less.

| Rejected | Why |
|---|---|
| Refuse every start on an empty directory | The keys alone are promised to suffice for a restore |
| Without a writable floor file, refuse every start or treat every log as a copy | The keys are read-only under the unit of 0.3.0, and its upgrade restarts all validators at once |
| Look under the mount | It takes `CAP_SYS_ADMIN` |
| Peers store each validator's floor | It would cover read-only keys too, but needs a signed record and a sync on t peers in each recovery. Not tried |

**A file that is not writable** first caused only a warning, and the old log passed as before. The two runs then share no storage, so the later start cannot differ from one after a plain stop.
Either that start or the run on the mount point must be refused. Now a lost or copied log exits with status 1 unless it can write the file, so the disk's log is still current when it returns.

- The check is a write of the flag `is_replacing`: at the start, before the log records its floor, and in `mark-current`. While it is set, no sync completes without the new position.
  A check without that flag would miss a failure just after the floor, since the next start finds an intact log.
- An exit was chosen over waiting without votes. A new unit or `floor_file` takes a restart anyway, and a waiting validator would cast store votes to a directory that the mount then hides.
- `remounted_disk_is_recognized_without_a_writable_floor_file` required the validator to vote on the mount point, so only the rejected rule could pass it.
  `remounted_disk_stays_current_without_a_writable_floor_file` replaces it, and fails without the fix.

**Tests.** `remounted_disk_waits_during_a_halt_and_then_recovers` in `restores.rs`, and those of the floor file in `copies.rs`. The unit passes `systemd-analyze verify`, and was not run.

**Cost.** One more sync for each floor, one for each start, and two for a lost or copied log. With read-only keys and no `floor_file`, such a log needs its operator. The service may create files in `/etc/tiercert`, whose five others stay read-only.
