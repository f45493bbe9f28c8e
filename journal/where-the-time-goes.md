# Where the time goes

**The main job** is `zaredo.toml` with 1,000 validators on 24 virtual machines of 8 cores, at 1,000 and at 25,000 transactions a second. The links have one-way delays of
20, 80 and 150 ms, MTU 1,500 and 0.1% loss. Share width is 6. Times are in ms from the slot.

**Method.** Each validator already kept the times of its last 64 blocks, but the harness read only a few validators, and CPU time only as a total.
[`record.py`](../crates/bench/phases/record.py) reads all of them, and samples `schedstat` of their threads, `/proc/stat`, the pressure files and the network counters every 10 ms.
It took up to 0.12 cores of a host. The run before, without it, had the same full p50 of 384. [`report.py`](../crates/bench/phases/report.py) prints the tables, of which these are extracts.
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
