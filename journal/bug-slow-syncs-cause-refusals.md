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

## The third fix

A trace of seven validators, 150 ms apart, showed two ways to lose a whole view. The rule of readiness is again unchanged, and no record is used before its sync.

- The full certificate of a block arrived about 10 ms after the proposal of its grandchild, and so missed the sync of that prepare vote. With group commit, the vote now waits for it, for at most 50 ms at syncs of 500 ms.
  After four misses in a row it stops waiting, until a certificate is in time again.
- Two regions completed a proof before the nonces of the third reached the next proposer, at times for several blocks in a row. With group commit, the nonces now also go to the proposer after that.

Samples that are not ready, of 6,000 for each simulated validator, and in brackets the blocks of those 60 s:

| Validators, delay, each sync | Before | The nonces alone | The wait alone | Both |
|---|---|---|---|---|
| 4, 150 ms, 500 ms | 1,734 (82) | 1,739 | 639 | 0 (80) |
| 7, 150 ms, 500 ms | 2,565 (83) | 2,139 | 677 | 0 (83), on 4 seeds |
| 13, 150 ms, 500 ms | 3,992 (84) | 3,263 | 0 | 0 (83) |
| 7, the default delays, 600 ms | 3,738 (90) | 635 | 0 | 0 (89) |
| 7, 150 ms, 500 ms, combine jobs of up to 30 ms | 2,623 (83) | 2,110 | Not measured | 130 (80) |
| Likewise with 150 ms | 2,500 (83) | 2,175 | Not measured | 2,249 (83) |

Four processes, 120 ms apart, with syncs of 480 ms, were each ready for 89 to 98% of 30 s in 0.3.0, for 96 to 100% before this fix, and always after it. That is one run of two periods, side by side on a heavily loaded machine, and only the last is a debug build.

| Tried in vain | Result |
|---|---|
| A wait that never stops | With jobs of 150 ms, 3,664 samples and 78 blocks: worse than before |
| Half the wait | With jobs of 30 ms, 1,537 samples |
| Twice the wait, without the nonces | 984 samples in place of 639 with four validators |

**What remains.** A full certificate that takes longer than the wait still costs a view, and views of about 0.7 s then exhaust the 4.2 s of P5. 0.3.0 had one record less, and measured from the slot.
`slowness::syncs_of_500_ms_and_slow_merges_leave_distant_validators_ready` is expected to fail.
With syncs of 1.5 s on two of four validators, every quorum needs one of them, and the bound demands refusals.

**Tests.** `slowness::syncs_of_400_ms_leave_all_validators_ready`, the same at 500 ms, and `syncs_of_350_ms_leave_distant_validators_ready`, also at 500 ms. The simulator had not shown the bug because its syncs overlap. `serial_sync_us` makes them serial.

**Cost.** No further sync, and nothing with syncs of up to 200 ms. With longer ones, each combiner sends one more nonce in a view and passes on its paths, and the wait costs up to 4% of the blocks. A silent proposer delays the certificates of the previous block by up to one sync time and 300 ms.
