# The peak load and the doubling on real machines

**Questions,** left by [the first runs](first-doubling-on-machines.md). One machine of 32 cores cannot run 1,000 validators at 25,000 transactions a second, nor a ceremony of 500.

1. Where does a host's CPU time go at 25,000 transactions a second, and which role saturates first? Do the fixes that follow carry that load?
2. Which rounds of the doubling are slow, and why? How long do the calibrated width and a `dkg` of 1,000 take?
3. Do five regions carry the peak through the loss of one?

The smallest cluster that answers them is the published one: 24 machines of 8 cores, with MTU 1,500, cubic and 0.1% loss. It is given back between the series.

## The guess was CPU time, and it was wrong

All runs had 25,000 transactions a second, which are 50 Mbit/s of payload, and lanes.

| Commit | Validators | Machines | Payload, Mbit/s | Timed out | Validators' cores | Observation |
|---|---|---|---|---|---|---|
| 2fa03fa | 1,000 | 24 | 14 | 11% | 79 of 192 | A third of all CPU time was idle. No function had over 2.5% of the samples |
| 2fa03fa | 500 | 24 | 44 | Not recorded | 53 | |
| 2fa03fa | 120 | 24 | 25 | Not recorded | 25 | Half of the load fails on nearly idle hosts |
| ea1cfbf | 120 | 12 | 40 | 13% | 18 of 96 | With a log line for each batch and acknowledgement |

The second guess was the window, or TCP at 0.1% loss. The log refuted it: for 16 s every batch had its quorum within 70 ms of the idle round trip, and no lane was limited.
Then the sources changed with the roles. All validators acknowledged each batch of the new sources, and yet two of the three lanes got nothing into blocks.
Their entry validators gave up after 3 s, sent their backlog to a standby, and the same happened there.

**The cause was the cut.** It named runs of consecutive transactions, and at most 256 of them. Each duplicate or already final transaction ended a run. A new source gets everything that
is not final again, so its first batches are full of such holes, and the block ended at the 256th, before the later lanes. The scenario's 1% of duplicates alone makes 125 holes a block.
The simulator's cases had no duplicates, and those with 120 validators had a tenth of the transactions at ten times the size.
