# Four gaps in the history check

**Problem.** `history/run` passed on 0.5.0, in which independent tests by models then found lost blocks, refused transactions that became final, reordered transfers, and wrong results of `drain`.
It had no check of refusals, drains or archives. Its faults lasted 12 s at most, and no client sent a second batch.

**Choice.** Scripted scenarios follow the random cycles, whose faults and draws are unchanged. Drawing them at random was rejected on paper: each needs a certain rate limit, set size and moment.
An archive must lag for longer than the shortest retention of 200 s, so the other scenarios run meanwhile. They add about six minutes to a run.

## On 68e0e4c2

`history/run DIR --seed 1 --duration-s 120 --self-test` with the binaries of 0.5.0, on a machine that other work saturated:

| Gap | Check | Violations |
|---|---|---|
| Refusals | `check_refusals` | 13. A follower refused 1,043 entries of a batch that became final. In an earlier run, a validator's plain 503 hid 223. The others are single waits, whose 503 did not say that the transaction was passed on |
| `sync-state` behind the archives | `check_archived_blocks` | 99 statuses, such as `earliest_height` 718 while an archive ended at 496 |
| Outages of 38 s under ordered load | `check_client_order` | 4: one after the cut of a region, and three after the pause of the applications. `check_batch_order` also had 4, and `check_accepted_transactions` lost 155 transfers |
| `drain` during changes | `check_drained_stops`, `check_drained_nodes` | The chain halted for 14 s after two drains with exit status 0. A drained leaver accepted batches, in 24 violations |

`check_drained_transactions` passed there: it allows 2 s for the clients to see a saved block, and the leaver's transactions were saved within that. Only its mutation shows that it can fail.

## What failed first

- With batches of 150 to 300 transfers every 100 ms, 0.5.0 kept the order in all four outages. The queues held about 500 transfers of a sender. Batches of 1,000 without a pause, on seven validators, broke it in four of four.
- The self-test missed two of the nine new mutations. One falsified a status that was a violation already. The other put a drain on a node that had nothing pending. Both were replaced, and are detected.

## On the fixed code

The same command failed only the two checks of order on a commit without the fix of the lanes, with 6 violations each. With that fix it passed every check, and the self-test detected all 47 mutations.
