# Changes of the validator set in the harness

## The problem

The harness had to drive changes on one machine or many, and judge nodes whose role changes during a run.

## Decisions

| Question | Choice | The alternative, and why not |
|---|---|---|
| Who approves | Each host builds the same change from the plan, validates it once, and uses its validators' control sockets | `epoch approve` for each validator verifies every joiner again: by its documented 2 ms a joiner, 500 CPU seconds for 500 to 1,000, inside the measured window |
| When joiners start | With the cluster. A `kill` of the group starts them later | At the approvals, the catch-up of all joiners on the same cores would dominate the result. Not measured |
| How a partition names peers | The first 8 bytes of the transport key | An index changes with the epoch. Whole keys of 2,000 peers exceed the limit on a request |
| How a loss shows | Probes submit once, without a wait, and the audit looks for their tokens | Senders resubmit after a failure, so they hid every loss |
| Nonces of ledger transfers | A pool of accounts, each with one transfer in flight | An account for each transfer needs 1.5 million for a minute at 25,000 a second. Fixed nonces fail in a chain after one refusal |

## What the first runs found

- Leavers dropped the transactions that they had accepted, as did joiners that had forwarded to them. Only the new probes showed it.
- A joiner forgot the faults that it had got as a follower, so a partition did not hold. The check of P5 reported that.
- A leaver froze at the second handover, and followers behind it refused 37% of all transactions. The harness first stopped such leavers, which
  passed and only hid it. The validators now keep serving them, and the harness keeps them running.
- An account whose transfer got 503 was retired, so no run recovered from a long halt. It now asks for its nonce after the expiry.

## Doubling on 32 cores

Single runs of `doubling.toml` with injected delays. The second column precedes the early connections of joiners, the immediate start of an epoch at
followers and the shorter wait for complaints.

| Validators | Before: activation, slowest round of the handover | After |
|---|---|---|
| 100 to 200 | 26.6 s, at most 581 ms, 75 of 100 streams ended | 26.0 s, at most 470 ms, none ended |
| 250 to 500 | 78.7 s, 2,165 ms | 49.3 s, 2,816 ms. A second run had 56.4 s and 2,435 ms |
| 400 to 800, at a tenth of the load | | 123 s, 4,322 ms |

- The wait for f+1 proposers took 17 s of the 26.6 s, and 44 s at 250 validators.
- During the dealings of 250 to 500 the machine was 92% busy: 33% in the ceremony threads, and 14% in copies to the page cache. With the data on its
  disk instead of in memory, the slowest of those rounds took 3.3 s instead of 1.8 s.
- The guess that late connections caused the slow handover at 500 was wrong: early ones changed nothing there. `perf` shows all cores busy for 3 s. For each
  node, 26 ms decode vote keys on the main thread, 16 ms read from peer sessions, and 7 ms aggregate the survey's answers. Nodes now decode the keys once the change is ready, which is not measured.
- 500 to 1,000 did not start: the harness's estimate of its data exceeded the 79 GB of that disk.
