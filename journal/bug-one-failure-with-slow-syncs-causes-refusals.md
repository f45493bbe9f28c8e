# With slow syncs, one failed validator causes 503 on the others (open)

**Found by** an independent test of the clients, by a model.

**Symptom.** Seven validators in three regions are 150 ms apart, and each sync takes 250 to 350 ms. After one is paused or killed, the others report `no_quorum` or `finality_stalled`
for 1 to 3.5 s. No answer was wrong. A validator that had been down for 30 s caused no refusal.

Status samples of the six other processes that are not `ready` in the next 12 s. The runs did not alternate, and shared a heavily loaded machine:

| Each sync, fault | 0.3.0 | 3af030b |
|---|---|---|
| No delay, pause | Not measured | 0, in 10 s |
| 250 ms, pause | Not measured | 6.4% |
| 350 ms, kill | Not measured | 15.0% |
| 350 ms, pause | 26.2%, 21.4% | 29.0% |

The same in the simulator, of 7,200 samples, for a pause of validator 0, 3 and 6:

| Each sync | First 12 s | Next 12 s | From 24 to 36 s |
|---|---|---|---|
| 0 ms | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| 150 ms | 0, 74, 60 | 0, 0, 0 | 0, 0, 0 |
| 200 ms | 207, 71, 131 | 0, 21, 51 | 0, 32, 0 |
| 250 ms | 364, 518, 753 | 0, 71, 35 | 0, 0, 0 |
| 350 ms | 821, 1,521, 1,325 | 0, 2, 0 | 0, 0, 0 |

**Cause.** In a simulated trace at 350 ms, two views after the pause ended without a block, after 2,350 and 2,550 ms. Ordinary ones took about 650 ms. A validator reports `no_quorum`
after 2,200 ms without a new view, and both refusals began at that instant. Each continued as `finality_stalled` for 650 ms into the next view.
These are probably turns of the paused proposer, whose [timeout](view-timeouts.md) grows by twice the excess of the time to finality over 450 ms, so with every slow sync. The parts of those views were not measured,
nor were the refusals with shorter syncs traced.

**No fix was tried.** A shorter timeout risks skipping correct proposers with slow disks, and a later refusal would weaken the bound on staleness.

**Test.** `one_paused_validator_leaves_distant_validators_ready_with_syncs_of_350_ms` is expected to fail. Its check holds before the pause, and with syncs of 5 ms.
