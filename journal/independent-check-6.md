# Sixth independent check

A model that wrote none of the product's code used the features of 0.5.0 from the manual, recorded histories under faults, ran the
reproductions of earlier bugs, and reviewed the changed tests. **No history had a wrong answer or lost a saved block.** In the last one, a batch lost its order.
All ran on one machine with 32 cores, at load averages of about 70 to 160, mostly with the development profile.

## Method

Earlier checks used scripts outside the repository, and one extension of them was lost. So the recorder is now [`history/`](../history/README.md), whose
README lists the promises and the faults. It has 29 checks and 39 mutations.

| Need | Choice | Rejected |
|---|---|---|
| Lost unsynced writes | An ext4 file system for each node on a loop device, and its shutdown ioctl without a journal flush | A preloaded library must model direct I/O, renames and directory syncs, and could share the product's mistakes |
| Cut links | Blackhole rules in a router's namespace, which also give one-way cuts | The development faults are product code, and need a development genesis |
| Delays | The product's own shaping, as an option, because it moves all messages to TCP | This kernel has no `netem` |
| Right results | A model of the ledger replays the chain | Comparing nodes misses an error that all share |
| Order and loss | Each batch has an account of its own, and is never resent | A wallet's own retries hide a loss, and cause reordering |

Mutations show only that the checks can fail. To test the faults too, one run replaced `fsync` and `fdatasync` with functions that do nothing.
Six checks then failed within the first cycle, among them those of saved blocks and of retractions.

One check was wrong at first. It compared `earliest_height` with the node's own saved height, which is 0 just after `sync-state`. It now uses the chain's.

## Histories

All but the last, which ran for two minutes, have changes of the set, two archives, two followers behind a lying upstream, the ledger, pruning and forced handovers. Seeds 2 and 3 predate
the overloaded epochs, and seeds up to 5 the power cuts of all nodes during a change, so the present code draws other faults for them.

| Commit | Seed | Validators | Delay | Exchanges | Heights | Transactions | Epochs | Violations |
|---|---|---|---|---|---|---|---|---|
| 2fa03fa1 | 2 | 7 | 0 | 169,483 | 1,644 | 50,290 | 12 | 0 |
| ea1cfbf9 | 3 | 4 | 0 | 156,840 | 1,463 | 42,393 | 12 | 0 |
| 80997e22 | 4 | 7 | 0 | 134,806 | 1,328 | 36,848 | 11 | 0 |
| 240bcec8 | 5 | 19 | 0 | 195,832 | 789 | 41,522 | 9 | 0 |
| 3affe9b3 | 6 | 7 | 60 ms | 169,771 | 1,558 | 39,894 | 12 | 0 |
| 3affe9b3 | 7 | 4 | 25 ms | 158,309 | 1,967 | 41,460 | 12 | 0 |
| 5bbc9320 | 8 | 10 | 40 ms | 241,262 | 1,905 | 55,084 | 12 | 0 |
| 1c9615c9 | 9 | 7 | 0 | 148,977 | 1,386 | 38,348 | 11 | 0 |
| dbe6eae2 | 10 | 7 | 40 ms | 134,931 | 1,214 | 32,357 | 9 | 0 |
| f7cdf008 | 11 | 7 | 30 ms | 95,692 | 968 | 27,802 | 7 | 0 |
| 6a7ee164 | 12 | 7 | 0 | 33,656 | 359 | 9,080 | 3 | **1** |

**The violation was seen once.** A joiner that was still a follower accepted a batch of ten consecutive nonces, which nobody resent.
The first block of the next epoch has the last three before the first seven. The ending epoch was overloaded, and one validator was paused.
Reading found a way to that result, and none in the handover. An upstream accepts the first seven and defers the others, then refuses those when it stops being ready or leaves the set.
The follower sent only the refused ones to its next upstream, and no order holds between two validators. It now sends the whole batch. The logs do not confirm that this was the cause.

The self-test detected all 39 mutations on the records of seeds 2 and 9. The histories omit Byzantine validators, packet loss, loads above a few hundred transfers a second, and the shipped clients.

## Finds from following the manual

| Find | State |
|---|---|
| With blocks of 128 KiB, an overload of 64 KiB transactions lets accepted ones expire within their 15 s. dab586e lost 0 of 75, and 240bcec8 9 of 96 | Fixed at the third attempt: none of 243 in three runs at 6a7ee164 |
| A validator whose share file and epoch file were both damaged stayed without its share until a restart. Two such restarts of four halted the chain | Fixed for the present epoch's file, and **open** for an earlier one's. With a damaged copy of a ceremony on a pruned chain, it failed before that fix and passed once after it |
| A joined validator with an empty disk never recovered once its upstreams had left, and refused the peers that dialled it | Fixed |
| An archive that lost its disk stopped being one, and `sync-state` silently gave it only the recent blocks | Fixed |
| One archive under two names counted as two, so nodes pruned to a single copy | Fixed |
| A wrong `archives` exited with status 1, which systemd restarts forever | Fixed |
| A validator whose port a change had moved listened on the old one, silently | It warns |
| Each healthy handover logged all peers as down; `drain` called a leaver unsafe to stop; a `dkg` that was repeated too late waited without naming the way out | Fixed |
| `epoch propose` accepts the entry of a leaver, whose key is erased. The change then waits for its attestation | Only documented |
| A backup from before a change that set the retention logged `finality is halted` on a running chain | Seen once. A hint was added, and not checked |
| `sync-state` directly after a stop can find the application's lock still held | Seen once. Repeating it works |

These passed, on real processes:

- `dkg` with a wrong roster, changed options, an absent operator, and kills at random steps.
- Four total replacements of the set with kills at the boundary, replaced transport keys, and extreme parameters.
- A forced handover after 4 of 10 lost their disks, with restarts, a second loss and a change in progress. In 14 more, operators raced between three statements under pauses and kills, and each had one last block.
- A chain of dab586e through an upgrade, a doubling, a new group key, pruning and the restore of its oldest backup. That release's client works until the first change.
- A retention that is raised or removed after pruning, interrupted runs of `sync-state`, and the loss of the data, the results or the application's state in several combinations.
- Both clients on pruned endpoints, which never answered `never_included` falsely. The bridge and `watch` ran through six changes with kills of all nodes, and a forced handover.

## The 112 reproductions of earlier bugs

At ea1cfbf9, 103 passed unchanged.

| Script | At fault |
|---|---|
| `accepted-large-expire` | The product: the first find above, now fixed |
| `k10-halt-after-clock-correction` | The product: the known issue of t clocks that were ahead |
| `k6-halt-after-capacity-loss` | The product at that commit, with a round of 6.8 s against 5 s. It passed at 240bcec8 and 5bbc9320, with 2.8 and 3.3 s |
| `lost-active-logs-halt-chain` | The script lacks the forced handover. With that, all three variants pass in the same time |
| `restored-segments-never-synced` | The script moves all data directories, which makes them copies, and fails on dab586e too. It passes with `mark-current` |
| `duplicate-transactions-stall-finality`, `survey-path-blames-correct-validators` | Their faulty peer uses the old interface of the crates. Both pass with a port, which floods a source with streams but sends no offers |
| `bridge-failed-sync-loses-payout` | It crashed and left a mount, probably because a concurrent history's mount namespace held its volume. It passed alone |
| `report-omits-failed-run` | Not judged: it needs a machine below 85% CPU |

## Changed tests

| Change | Verdict |
|---|---|
| `more_than_f_lost_logs_do_not_halt_the_chain` became `chain_resumes_after_more_than_f_logs_are_lost` | Stricter. The old one was expected to fail. The new one has its case and four more, asserts the halt, and requires saved blocks and confirmed logs |
| The simulator's `restore_application` | Sound, and it replaced no check. Restoring every application nine times could hide a stall. A variant that leaves healthy ones alone and requires 16 further results passes the same 150 seeds |
| The `operations` process tests | As strict. One no longer runs the `drain` line of a procedure, which another still runs. The roster's limits follow the product's, under the same limit on memory |
| `application::limits` submits batches | As strict. The old load could stay below the application's rate. It checks the code `overloaded`, and no longer the status 429 |
| A slow region keeps up, catches up and survives the loss of another, now under a cap | The same links, loads, seeds and limits. The cap is the design's |
| Assertions on the messages of the estimates became assertions on refusals, load and acknowledgements; late refusals count as refusals | As strict, or stricter |
| The test of a drain beside a validator without prepare proofs now passes | By a change of the product |
| The vote for one forced statement; the default of `min_attestations`; the process tests of pruning | As strict, or stricter |
| Copies of a transaction that reach proposers | **Weaker:** the limit rose from 105 to 250 for each 100 |
| `slow_hosts` at a slowdown of 5 | **Weaker:** it is now expected to fail, with 423 transmissions against a limit of 260 |
| Readiness under the overload of one validator, with blocks every 5 s | **Weaker:** it is now expected to fail, for one seed of 64 |
| The process test of a load above the capacity sends its requests concurrently | The same assertions. Deferred admission only slows a sequential client down |
| Messages for a block on a crowded host | **Weaker** when reviewed: counted for each proposal or batch |
| The new upper bounds on the time to catch up, and on the time until a starter votes | They cannot fail, because the tests stop measuring there. The final lag and the recovery after a repair are the effective bounds |
