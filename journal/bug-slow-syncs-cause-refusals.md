# Syncs of 350 ms or more on all validators caused 503

**Found by** an independent test of the fixes for wrong answers, by a model.

**Symptom.** Four validators in three regions report `finality_stalled` although blocks become final. Release 0.3.0 tolerates slower disks.

**Cause.** A `ready` validator must have saved a block within 4.2 s of a nonce that precedes it. On a busy disk, each record waits for the running sync and for its own.
Since a saved certificate is [served only after its sync](bug-saved-proof-pending-after-restart.md), that path has four such records, not three. In a simulated trace it took eight syncs,
and the nonce was up to two syncs old, which gives a limit of about 415 ms. Two mistakes added to that: a certificate waited for the previous one to be durable, and missed a sync that was already queued.

**First fix,** of those two. Up to four certificates await their syncs, and one joins a queued sync.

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

## The second fix

A trace at 500 ms showed two more causes. The rule of readiness is unchanged.

- A commit vote began its sync 2 ms before the next proposal arrived. So the prepare vote waited for two syncs, and so did most other records. With slow syncs, records now wait for the sync of the next prepare or skip vote.
- A combiner sends the sum of a complete shard at once, and sent its nonces only after `batch_us`, which slow syncs raise to 430 ms. They missed the next block. They now leave before that sum.

Samples that are not ready in the simulator, over 60 s and 2 seeds. Each validator's syncs take 450 to 510 ms:

| Validators, delay between regions | Before | Group commit alone | Both |
|---|---|---|---|
| 4, none | 22.6% | 0 | 0 |
| 4, 75 ms | 31.0% | 0 | 0.1% |
| 7, 150 ms | 41.7% | 14.6% | 5.2% |
| 13, the default delays | 47.5% | 0.2% | 0.2% |

The same on four processes in four regions, in three runs of 30 s. The three builds ran side by side on a heavily loaded machine, and only the last is a debug build:

| Each sync, delay | 0.3.0 | Before | After | Blocks before, after |
|---|---|---|---|---|
| 350 ms, none | 0 | 0 to 0.2% | 0 | 43, 60 |
| 350 ms, 75 ms | 0 | 0 to 1.7% | 0 | 40, 59 |
| 450 ms, none | 0 | 8.6 to 12.6% | 0 | 35, 61 |
| 450 ms, 75 ms | 0 | 25.3 to 28.2% | 0.5 to 1.0% | 32, 49 |

| Tried in vain | Result with four simulated validators |
|---|---|
| Only the earlier nonces | 6.3% at 500 ms in place of 53.7%, but 1.3% at 400 ms in place of none |
| A wait of at most 300 ms from each request | With delays of 75 ms, the wait often ended just before the vote: 11.5% at 500 ms, against 0.8% with one more sync time |
| Taking two outstanding requests for a queued sync | One running sync can cover both, so a late validator never idled and stayed late: 4.3% at 500 ms |

**What remains.** A block is saved five to six views after its nonce, so views of about 0.7 s exhaust the 4.2 s of P5. 0.3.0 had one record less, and measured from the slot.
`slowness::syncs_of_500_ms_leave_distant_validators_ready` is expected to fail.
With syncs of 1.5 s on two of four validators, every quorum needs one of them, and the bound demands refusals.

**Tests.** `slowness::syncs_of_400_ms_leave_all_validators_ready`, the same at 500 ms, and `syncs_of_350_ms_leave_distant_validators_ready`. The simulator had not shown the bug because its syncs overlap. `serial_sync_us` makes them serial.

**Cost.** No further sync or message. With syncs over 200 ms, a silent proposer delays the certificates of the previous block by up to one sync time and 300 ms.
