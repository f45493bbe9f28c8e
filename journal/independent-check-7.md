# Seventh independent check

A model that had written none of the code repeated the [sixth check](independent-check-6.md) for the release of 0.5.0. It then wrote the one fix below.
All ran with release builds on one shared machine with 32 cores, at load averages of 65 to 250.

## A halt reordered a client's transactions

The review of the duplicates at a lane's source asked what happens to a batch that is dropped while it is open. An open batch was dropped after 30 s, on the assumption that its
entry validators had left the lane by then. They leave only after final blocks without their transactions. So after a longer halt, the lane's later transactions became
final first, and the dropped ones followed after the failover. None was lost. No history can show this, since its halts are shorter or end the epoch.

An open batch now also outlasts 30 final blocks. `transactions_of_a_client_keep_their_order_across_a_long_halt` has up to 14 inversions in each of its 4 seeds without that, and none with it.

A temporary simulator test had 13 validators, one client at each, 100 transactions a second of up to 20 KB, and in turn links of 20 Mbit/s, blocks of 192 KiB or neither.

| Code | Faults | Seeds | With an inversion | With a loss |
|---|---|---|---|---|
| 08898ffe | Partitions and pauses of 2 to 35 s | 40 | **4**, each with a halt of 35 s | 0 |
| With the fix | The same | 100 | 0 | 0 |
| 9d0dcd71, where each transaction is offered once | Also one-way partitions, and held and duplicated messages, for 1 to 7 s | 120 | 0 | 0 |
| 9d0dcd71 | 4 to 16% of the messages lost | 30 | 0 | 0 |

## Histories

Each has two archives, two followers behind a lying upstream and the ledger. All but the stalled change and the last two ran for the default duration, with changes of the set, a forced handover and pruning.
The last two ran for 220 s. Each had a forced handover, but neither reached pruning, or the cycle in which seed 203 had failed.

| Commit | Seed | Validators | Delay | Exchanges | Heights | Transactions | Epochs | Failed checks of 29 |
|---|---|---|---|---|---|---|---|---|
| 08898ffe | 101 | 7 | 0 | 128,004 | 1,313 | 31,777 | 9 | **2:** a halt, and one 503 |
| 08898ffe | 102 | 4 | 30 ms | 113,768 | 1,449 | 32,859 | 11 | **1:** a halt |
| 08898ffe | 103 | 10 | 0 | 20,934 | 265 | 5,104 | 1 | **1:** a stalled change |
| 08898ffe | 103 | 10 | 0 | 152,359 | 1,392 | 33,844 | 9 | 0 |
| 1c40c5d9 | 104 | 7 | 40 ms | 142,182 | 1,599 | 40,057 | 12 | 0 |
| 1c40c5d9 | 105 | 16 | 0 | 186,312 | 1,240 | 26,550 | 9 | 0 |
| a5f94567 | 201 | 7 | 0 | 170,013 | 1,644 | 55,230 | 11 | 0 |
| a5f94567 | 202 | 4 | 30 ms | 166,201 | 1,634 | 41,395 | 12 | 0 |
| a5f94567 | 203 | 10 | 40 ms | 206,432 | 1,554 | 48,051 | 10 | **2:** a forced handover that did not end |
| a5f94567 | 203 | 10 | 40 ms | 193,811 | 1,581 | 50,899 | 11 | 0 |
| a81dc6d5 | 203 | 10 | 40 ms | 90,357 | 802 | 24,169 | 6 | 0 |
| a81dc6d5 | 204 | 7 | 0 | 75,810 | 796 | 23,252 | 6 | 0 |

No history had a wrong certificate, proof or result, a lost block, or a transaction out of order. The self-test detected all 39 mutations on the record of seed 201.
The code of a81dc6d5 differs from that of a5f94567 in the memory for open batches, and in one line of the report.

| Failure | Verdict |
|---|---|
| No saved block for 13 s in seed 101, and for 34 s in seed 102, of which 19 s were a power cut | The machine. Both unconnected clusters stalled in the same 15 s and resumed within 2 s of each other. Requests for a status took up to 10 s then. The check is unchanged |
| A follower answered 503 for a stored height, 47 ms after its power cut began | The recorder. It failed the disk directly after sending SIGSTOP, so threads still ran and rightly reported the read error. It now waits until the signal has been taken |
| A change with exactly t approvals never started | Probably an approval that was lost with its disk: that disk was replaced within 3 s of the approval, as the chain halted. The record did not have the change's status, so this is not confirmed |
| A forced handover stayed split for 2 minutes, with four validators on each statement | The recorder. t operators approved one statement, and two turned to the other before their validators had heard of that. Four validators had voted, and refused with "all must approve that statement", which the recorder ignored |

The recorder now repeats an approval, but only if that validator has lost its disk and no block has the approval. It also reports the status of a stalled change, and the manual lists that cause.
In the second run of seed 103 the same disk was lost just before its approval, so that run needed no repetition. A staged loss left the change at 6 of 7 approvals, and the repetition completed it.

It also follows that refusal now. A staged race gave the same split and no block for 20 s, and the chain resumed within 1 s of approving the first statement again.
The race depends on timing, so the second run of seed 203 may not have had it.

### What the histories cover

| Promise | In the histories | Otherwise |
|---|---|---|
| P1 to P4 and P6 | Yes, with crashes, power cuts, and empty disks | Byzantine validators, and old or damaged disks: the simulator, the models and the reproductions |
| P5 and the bounds of readiness, also on followers | Yes, with one-way cuts and wrong clocks | The benchmark's record of every slot: the reproductions |
| Changes, forced handovers, retention and 410 | Yes | Cheating dealers: the ceremony's tests |
| A client's order, no repetition, no false `expired`, no loss of what was accepted | Yes, up to a few hundred transfers a second | Long halts and slow links: the simulator |
| The clients, the contract, the report, alerts, and limits on memory and CPU time | No | The reproductions and the crates' tests |

## Four fixes that nobody had checked

| Fix | Check | Result |
|---|---|---|
| A limited lane drops duplicates | The overloaded epochs of the histories, whose wallets send copies to three nodes, and the seeds above | No loss, and no inversion but the one above |
| A follower forwards a partly accepted batch whole | Real processes. The first upstream accepted 7 of 10 transactions, passed them on 1.5 s late, and refused the others | All 40 batches became final in order. The code before the fix was not run |
| A validator that is far behind keeps no settled batch | Reading, and the pauses and partitions of the seeds above | No loss or inversion. Its memory was not measured again |
| A saved certificate waits for the median sync | Reading: it only shortens a wait for a sync, and skips none. Each history audits the disks after a power cut | No saved block was missing, and no saved height fell |

## The 112 reproductions of earlier bugs

At 1c40c5d9 and at a5f94567, 105 passed unchanged. The four adapted copies passed at both commits. The sixth check's copies were lost, so these are new, and nobody else has reviewed them.

| Script | At fault |
|---|---|
| `k10-halt-after-clock-correction` | The product: the known issue of t clocks that were ahead |
| `k6-halt-after-capacity-loss`, at a5f94567 only | The product: the known issue of links that lose nine tenths of their rate, with a round of 6.8 s against 5 s. Three further runs had 1.4, 1.9 and 2.7 s, and four at 1c40c5d9 had 2.4 to 3.5 s |
| `bridge-failed-sync-loses-payout`, at 1c40c5d9 only | The machine lacked `mkfs.xfs`. It passed once that was installed |
| `lost-active-logs-halt-chain` | The script lacks the forced handover. A copy with it passes within the same 90 s, for deleted logs and, at 1c40c5d9, for flipped bits. The staggered variant passed unchanged there |
| `restored-segments-never-synced` | The script moves the data directories before their first start, which makes them copies. A copy passes with `mark-current --never-started` |
| `duplicate-transactions-stall-finality`, `survey-path-blames-correct-validators` | Their faulty peer uses the old interface of the crates. A port passes both with the same limits. It floods a source with 150 Mbit/s of duplicates, which costs 4% of a core, and sends no offers |
| `report-omits-failed-run` | Not judged: it needs a machine below 85% CPU |

## Tests that are expected to fail

| Test | Upper bound |
|---|---|
| `first_full_blocks_leave_the_farthest_region_ready_on_links_of_5_mbit_s` | It had none, and hid misses of its other limits. It now has four, each well above the worst of two searches: 144 refusals, a round of 4.2 s, 18 missed slots in 1,000, and a transaction of 14.4 s |
| `margin_allows_no_failures_that_end_service_if_all_delays_exceed_the_maximum` | The validator refuses for 97% of the time, so only the period of the blocks can be bounded, and is |
| Two that catch up with UDP blocked, and those of halts with few links or wrong clocks | The measured time cannot grow, so the final lag or the recovery after the repair is bounded |
| `conflicting_certificates_stop_the_validator`, `last_directory_that_replaces_a_marked_backup_is_current` | Their outcome has no magnitude |
| All others | Each bounds its figure with `assert_no_regression` or `bound_known_misses` |

## Changed tests

From 6083a736 to a81dc6d5, no existing test has a looser limit.

| Change | Verdict |
|---|---|
| Offers for each 100 transactions, from 250 to 105; `slow_hosts` at a slowdown of 5; the messages of a crowded host, counted for each block | Stricter. They undo three weakenings of the sixth check |
| Readiness under the overload of one validator, with blocks every 5 s, is expected to pass | Stricter, but it passes by a change of timing. The cause is not traced |
| `first_message_over_a_closed_connection_takes_five_delays` has 120 validators in place of 60 | As strict: the same assertions for twice the peers. It tests the simulator's model, and needs a closed connection |
| The test of a damaged spool now damages a stored block | As strict, since dealings are read from the blocks |
| The comparison of the voter with the models expects no floor while a later prepared block conflicts with the root | **Fitted to the voter.** It is still an equality, and the case only delays a confirmation |
| `scenarios/batches.toml` has blocks every 230 ms in place of 250 | **An easier workload** under the same limits, so its figures are not comparable with earlier ones |
| Two new tests of `round_interference` moved to over 100 validators | Their changes now apply only to large sets |
| The digests of wire format 5 and of a ceremony's encoding | Neither was released |
