# Syncs of 350 ms or more on all validators cause 503 (reduced, still open)

**Found by** an independent test of the fixes for wrong answers, by a model.

**Symptom.** Four validators in three regions report `finality_stalled` although blocks become final. Release 0.3.0 tolerates slower disks.

**Cause.** A `ready` validator must have saved a block within 4.2 s of a nonce that precedes it. On a busy disk, each record waits for the running sync and for its own.
Since a saved certificate is [served only after its sync](bug-saved-proof-pending-after-restart.md), that path has four such records, not three. In a simulated trace it took eight syncs,
and the nonce was up to two syncs old, which gives a limit of about 415 ms. Two mistakes added to that: a certificate waited for the previous one to be durable, and missed a sync that was already queued.

**Fix,** of those two. Up to four certificates await their syncs, and one joins a queued sync.

Submissions with `wait=saved` that got 503, of 120, on processes with a delayed `fdatasync`. The runs alternated on a heavily loaded machine, with debug builds except for 0.3.0:

| Each sync | Delay between regions | 0.3.0 | Before | After |
|---|---|---|---|---|
| 350 ms | None | 0, 0, 0 | 1, 3, 15 | 0, 8, 0 |
| 350 ms | 75 ms | 4, 2, 15 | 9, 56, 25 | 16, 14, 21 |
| 400 ms | None | 0, 0, 0 | 116, 106, 105 | 34, 90, 7 |
| 400 ms | 75 ms | 45, 52, 43 | 78, 118, 89 | 43, 99, 36 |
| 450 ms | None | 0, 0, 0 | 119, 120, 120 | 106, 119, 111 |
| 450 ms | 75 ms | 76, 72, 59 | 118, 120, 120 | 115, 120, 96 |

| Also tried or considered | Result |
|---|---|
| Only the queue of certificates | Simulated at 400 ms, 177 of 24,000 samples are not ready. Before it was 1,436, and with both changes none |
| A sync request for every certificate | The same gain, but `validator_whose_syncs_take_seconds_is_down` and `forged_relayed_shares_cause_no_check_for_most_blocks` failed |
| Serve the certificate before its sync, or let readiness follow the unsynced one | Either brings back a wrong answer |
| Fresher nonces while a view is late, or overlapping syncs | Not tried |

**Still open.** The fourth record remains, so 0.3.0 still tolerates more. With syncs of 1.5 s on two of four validators, every quorum needs one of them: both releases made 11 or 12 blocks in 30 s
and refused every submission, as the bound on staleness demands.

**Tests.** `slowness::syncs_of_400_ms_leave_all_validators_ready`, and the same at 500 ms, which is expected to fail. The simulator had not shown the bug because its syncs overlap. `serial_sync_us` makes them serial.

**Cost.** No further sync on the disk: the added request shares one that is queued.
