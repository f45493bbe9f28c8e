# Where the time goes

**The main job** is `zaredo.toml` with 1,000 validators on 24 virtual machines of 8 cores, at 1,000 and at 25,000 transactions a second. The links have one-way delays of
20, 80 and 150 ms, MTU 1,500 and 0.1% loss. Share width is 6. Times are in ms from the slot.

**Method.** Each validator already kept the times of its last 64 blocks, but the harness read only a few validators, and CPU time only as a total.
[`record.py`](../crates/bench/phases/record.py) reads all of them, and samples `schedstat` of their threads, `/proc/stat`, the pressure files and the network counters every 10 ms.
It took up to 0.12 cores of a host. An earlier run without it had the same full p50 of 384. [`report.py`](../crates/bench/phases/report.py) prints the tables, of which these are extracts.
A log line for each block was rejected, because it would have needed a switch, and a build that has it.

- Counters are interpolated between samples, so the split of an interval under 10 ms leaks into its neighbours.
- A stage has the time at which the protocol's pass began, so up to a few ms of work count for the next step.
- Clocks are corrected to host 0. Their error moves time between steps on different hosts, but leaves the sum.
- A validator that is killed takes its last traces with it. The critical path is then wrong, which shows as a negative step.

## The limit

| | 1,000 a second | 25,000 a second | Counted as |
|---|---|---|---|
| Network | 300 | 300 | The proposal and two votes cross the longest shortest path, b to c through a, of 100 ms. With 2% offline, a quorum needs all three regions |
| CPU | 3 | 10 | 5.1 validators share a core. On the path, each needs 0.6 ms for [signatures and hashes](cpu-roofline.md), and 1.9 to [build and copy](cpu-at-the-peak.md) a block of 3.3 MB |
| Disk | 4 | 4 | Two syncs of a vote, at the measured 2.2 ms. A large body could be written before its proposal |
| Merge | 2 | 2 | [One merger's part](critical-path-cpu.md) |
| **A round** | **309** | **316** | |
| **A transaction,** p50 / p99 | **548 / 886** | **555 / 893** | A uniform wait of up to 500 for a slot, the path to the proposer, and the round in the sender's region |

## First table: 08898ffe

One run each, of 120 and 50 rounds. The last six rounds have no traces.

| | 1,000 a second | Times the limit | 25,000 a second | Times the limit |
|---|---|---|---|---|
| Round at level full, p50 / p99 | 384 / 437 | 1.24 / 1.41 | 577 / 833 | 1.8 / **2.6** |
| Transaction, p50 / p99 | 649 / 961 | 1.18 / 1.08 | 1,546 / 2,660 | **2.8 / 3.0** |
| Refused | None | | 41 of 624,310 | |

### When the validators had finished

The median round. The floor is that of the last region. At the peak, 83 validators fetched most blocks afterwards, and count only from `preliminary` on.

| Stage | Floor | Half | 90% | Last | Peak: half | 90% | Last |
|---|---|---|---|---|---|---|---|
| Proposal received | 100 | 36 | 114 | 131 | 70 | 138 | 277 |
| Body complete and valid | 100 | 50 | 130 | 158 | 98 | 164 | 408 |
| Body synced, prepare vote sent | 100 | 55 | 136 | 190 | 128 | 214 | 493 |
| Prepare quorum | 200 | 205 | 243 | 258 | 286 | 320 | 512 |
| Commit quorum: preliminary | 300 | 290 | 356 | 375 | 425 | 505 | **7,580** |
| Full certificate | 300 | 322 | 379 | 402 | 488 | 617 | **7,580** |
| Synced, store vote sent | 300 | 325 | 384 | 422 | 491 | 602 | 1,091 |
| Saved | | 360 | 425 | 578 | 633 | 772 | **9,292** |

### Up to the 90%

| From the slot to level full | 1,000 a second | 25,000 a second |
|---|---|---|
| A validator's protocol thread, in ms: computing | 6 | 31 |
| Waiting for a core | 13 | 122 |
| Blocked | 313 | 375 |
| Of that, on the disk: between a cause and its vote | 7 | 21 |
| A host's cores, in %: computing in user mode | 9 | 28 |
| In the kernel and interrupts, which includes sending | 7.5 | 21 |
| Taken by the hypervisor | 8 | 16 |
| Idle with a disk request outstanding | 0.7 | 2.4 |
| Idle | 75 | 33 |
| Sent to other hosts, Mbit/s | 41 | 292 |

What they waited for is the critical path. It leads from the median validator of the slowest region back to the slot, through the last vote that each quorum needed. These are means.

| Step | 1,000 a second | 25,000 a second |
|---|---|---|
| **The three delays between regions** | **292** | **260** |
| The proposer's start, sealing, upload and transit | 6 | 22 |
| The header, within the region | 10 | 19 |
| The rest of the body, and its validation | 12 | 10 |
| The sync of the prepare vote | 3 | **38** |
| Aggregation of the prepare votes | 11 | **37** |
| The prepare proof, within the region | 3 | 8 |
| The sync of the commit vote | 2 | 5 |
| Aggregation of the commit votes | 9 | **34** |
| Checking and merging shares, after the preliminary certificate | **23** | **133** |
| The full certificate, within the region | 4 | 10 |
| Sum | 376 | 576 |

### Why the last were last

First by region, which the floor explains. Within a region, **by steal time.** These rows group each host's slots by how long after the region's median its last validator was full.

| Percentiles | Late by | Steal, % | Retransmitted, % | Peak: late by | Steal, % | Idle, % | Retransmitted, % |
|---|---|---|---|---|---|---|---|
| 0 to 50 | 3 | 2 | 0.03 | 7 | 5 | 45 | 0.12 |
| 50 to 90 | 8 | 8 | 0.04 | 77 | 22 | 26 | 0.26 |
| 90 to 99 | 27 | 32 | 0.17 | 3,552 | 51 | 8 | 0.58 |
| 99 to 100 | 92 | 58 | 0.45 | 9,149 | 53 | 7 | 0.55 |

- At the ordinary load the four hosts that were most often last lost 15 to 21% of their time, in pauses of up to 119 ms. At the peak, two hosts lost 54%, and their validators were up to 9 s behind.
- Retransmissions rise with steal time, on links that all lose 0.1%. So they are probably timeouts after a pause, and not its cause.
- Roles are no cause: 1 to 10% of the holders of each role were in their region's last tenth, and 10 to 11% of the others.

### Conclusions

- **At the ordinary load they wait for the network,** and the round is within 1.25 times the limit. Of the other 84 ms, the merge is the largest step. Less CPU time would gain little.
- **At the peak they wait for cores, and for each other.** The mean host is a third idle, but all its validators work at the same moments, and each step waits for a slow host.
  The merge grows the most, although its threads wait under 1 ms for a core.
- A transaction at the peak spends about 700 ms before its block that the wait for a slot does not explain.

## Second table: e3db3197

That commit has early sums, a cheaper block, and relays that take turns. One run each, of 80 and 50 rounds, on the same machines.
**It shows no gain at the ordinary load, and is no comparison:** the hypervisor took 14% instead of 8%, and up to 59% of a host.

| | 1,000 a second | Times the limit | 25,000 a second | Times the limit |
|---|---|---|---|---|
| Round at level full, p50 / p99 | 398 / 576 | 1.29 / 1.9 | 512 / 999 | 1.6 / **3.2** |
| Transaction, p50 / p99 | 678 / 1,062 | 1.24 / 1.20 | 1,466 / refused | **2.6** |
| Refused | None | | **2.9%** | |

| Stage | Floor | Half | 90% | Last | Peak: half | 90% | Last |
|---|---|---|---|---|---|---|---|
| Proposal received | 100 | 40 | 112 | 145 | 44 | 123 | 240 |
| Body complete and valid | 100 | 65 | 137 | 187 | 72 | 135 | 382 |
| Body synced, prepare vote sent | 100 | 71 | 148 | 240 | 119 | 199 | 486 |
| Prepare quorum | 200 | 208 | 249 | 325 | 259 | 300 | 488 |
| Commit quorum: preliminary | 300 | 304 | 362 | 436 | 388 | 486 | **11,766** |
| Full certificate | 300 | 347 | 395 | 456 | 479 | 556 | **11,766** |
| Synced, store vote sent | 300 | 350 | 402 | 487 | 485 | 528 | 999 |
| Saved | | 391 | 449 | 658 | 639 | 718 | 4,746 |

At the peak, the last two rows lack about 80 lagging validators, and the first four about 90.

| Up to the 90% | 1,000 a second | 25,000 a second |
|---|---|---|
| A protocol thread, in ms: computing, waiting for a core, blocked | 7, 18, 330 | 28, 112, 363 |
| Of the last, on the disk | 9 | 31 |
| A host's cores, in %: user mode, kernel, hypervisor, disk, idle | 9, 8, 14, 0.8, 68 | 28, 19, 15, 3.8, 33 |
| The critical path: the three delays | 290 | 276 |
| The proposer's start, and the header | 17 | 39 |
| The rest of the body | 17 | 18 |
| The two syncs | 4 and 3 | **44** and 4 |
| The two aggregations | 11 and 13 | 27 and 25 |
| Checking and merging shares | **32** | **88** |
| The two certificates, within the region | 9 | 14 |
| Sum | 395 | 534 |

The last were again the hosts with the most steal time: 59, 48 and 38% at the ordinary load. At the peak, two with 66 and 51% were 6 to 8 s behind at the median.
A run shortly before, whose worst host lost 40%, had a round of 498 / 712, a transaction of 1,381 / 2,369, no refusal, and its last validator full at 754.

## What stands in the way

| Obstacle | Measurement | What would remove it |
|---|---|---|
| **The delays between regions** | 290 of 395 ms at the ordinary load | Only a protocol with one vote fewer, which tolerates fewer faults |
| **The merge waits for all its mergers.** A quorum of votes can leave out a slow host, but an attempt's partial sums cannot | At the peak, the median merger of a region has the preliminary certificate 9 ms after the first validator, and the last of the 24 after 65. The merge takes 46 ms if the last has it within 41, and otherwise 78 to 88 | Each part at two mergers on different hosts, for twice the mirrored shares. Or fewer mergers, chosen by their latest answer times |
| **41 validators write the same block to one disk at once** | The prepare vote leaves 48 ms after the block is valid, of which 27 are blocked, with I/O pressure at 21%. The commit vote's sync takes 4 | Writing batches to the log before their cut. It needs a new record, since a block is stored whole |
| **A limited lane** proposes only what a quorum holds | A transaction takes 950 ms longer than a round at the peak, and 280 at the ordinary load. In the simulator, [one lane on slow links](hard-traffic.md) adds 500. The lanes' state on the machines was not recorded | A window that tells a busy host from a queue in a link |
| **Hosts that lose half of their cores** | 41 validators need 2.8 cores at the peak, the harness 0.4, and the tunnels and the rest about 0.7. The two such hosts were 5 and 9% idle | Fewer validators on a host, or less than 34 ms of CPU time for a block, whose [floor is 9](cpu-at-the-peak.md) |

None of these was built then. [The later measurements](speed-on-machines.md) also trace a transaction.

## The loss of a region

Five regions at 25,000 a second, with one frozen after 10 s, shortly before e3db3197. 19% of the transactions completed. These are means of the 19 remaining hosts, in ms of 8,000 a second.

| Seconds | Protocol threads | HTTP threads | The harness's clients | Steal time | Idle |
|---|---|---|---|---|---|
| 0 to 10 | 2,330 | 520 | 590 | 1,550 | 1,800 |
| 12 to 22 | 1,000 | 1,240 | 1,290 | 1,430 | 1,840 |

**The guess was that the protocol's work grows. It falls, and the clients' work grows,** by a fifth of a host. They repeat submissions, and 1,000 subscribers reconnected 16,762 times.
The pace is the quorum's, however. Six of those hosts had lost 35 to 52% to the hypervisor before the loss, 100 to 175 validators already cast no prepare vote, and rounds took 1.1 to 2.3 s.
Afterwards 694 voted where 667 were needed. When one more host lagged, the round waited 4 s for its votes. Two hosts needed 20 s and more to catch up, with their protocol threads on under a third of the cores.
