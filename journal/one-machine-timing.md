# One machine: what each change gains

**Problem.** The targets for 1,000 validators on one 32-core machine are a p99 of 450 / 520 / 650 ms (preliminary, full, saved),
800 ms to the full level in `individual` mode, and 5 ms of CPU per validator and block without combining. **All are missed.**
The last section has the current state. The others are older, and at their time
`batch` mode has a full p99 of 1.4 to 2.9 s and uses 11 to 14 ms; `individual` mode completes no round within 3 s.
With 500 validators, the full p99 is 413 to 437 ms.

## Method

Release builds of two commits ran alternately, three times each, on an otherwise idle 32-core machine (AMD EPYC, virtual):

    tiercert bench run scenarios/zaredo.toml --out results --set validators=N --set duration_s=D --set warmup_s=8 \
        --set deadline_ms=3000 --set combine.share_width=6 --set seed=S

- Both commits get the same new seeds. Width 6 costs 6.2 to 6.4 ms a share. Every run is listed; none reported a violation.
- Latencies are p50 / p99 in ms. A run has 24 to 40 rounds, so **its p99 is its slowest round**.
- CPU is in ms per validator and block; the value in parentheses excludes combining.
- A difference counts if the new median lies outside the old commit's range. With three runs, that is a weak test.
- Each comparison had a fresh machine, so compare within a table only. In runs marked \*, the virtual CPUs waited over 10 s in
  total for the physical ones. That mostly hit the first run, which biases a comparison against the old commit.

## Deferred certificate checks: 500 validators, 12 s

| Commit | Seed | Preliminary | Full | Saved | CPU | Timeouts |
|---|---|---|---|---|---|---|
| `fc400e9` | 401\* | 375 / 388 | 419 / 435 | 456 / 535 | 16.52 (14.95) | 0 |
| | 402 | 376 / 386 | 416 / 433 | 452 / 515 | 16.24 (14.69) | 0 |
| | 403 | 370 / 386 | 411 / 428 | 449 / 532 | 16.26 (14.67) | 0 |
| `94e42e7` | 401 | 366 / 380 | 402 / 437 | 431 / 498 | 14.19 (12.64) | 0 |
| | 402 | 362 / 375 | 399 / 413 | 425 / 486 | 14.12 (12.57) | 0 |
| | 403 | 366 / 373 | 404 / 429 | 431 / 496 | 14.09 (12.52) | 0 |

CPU falls by 13%, the p50 by 9 / 13 / 21 ms, the preliminary p99 by 11 ms and the saved p99 by 36 ms, all outside the range.
The full p99 is inside it. The change is `e931161` and `94e42e7`, and the 12 commits between them are included. Four of those change
a validator: `d44f182` (log writes from a huge page), `0e57884` (hedge back-off; no run had a hedge), `d359e26` (quorum
detection) and `837d22c` (pulls). `d44f182` may account for part of the gain: a sync took 7.1 to 7.6 ms before, and 5.3 to 6.3 ms after.

## `SCHED_BATCH`: 500 validators, 12 s

| Commit | Seed | Preliminary | Full | Saved | CPU | Timeouts |
|---|---|---|---|---|---|---|
| `78a8832` | 301\* | 360 / 374 | 393 / 433 | 421 / 518 | 14.26 (12.79) | 0 |
| | 302 | 360 / 381 | 399 / 425 | 424 / 491 | 13.76 (12.31) | 0 |
| | 303 | 358 / 375 | 400 / 422 | 422 / 489 | 13.54 (12.06) | 0 |
| `0f8021e` | 301 | 357 / 367 | 388 / 427 | 414 / 492 | 13.39 (11.96) | 0 |
| | 302 | 359 / 371 | 394 / 426 | 421 / 493 | 13.25 (11.80) | 0 |
| | 303 | 353 / 366 | 389 / 413 | 416 / 482 | 12.70 (11.29) | 0 |

CPU falls by 4%, the p50 by 3 / 9 / 7 ms and the preliminary p99 by 8 ms, all outside the range. The full and saved p99 are inside it.

## Overload detection and longer batches: 1,000 validators, 15 s

| Commit | Seed | Preliminary | Full | Saved | CPU | Round timeouts of 30 | Transaction timeouts | Hedges |
|---|---|---|---|---|---|---|---|---|
| `0f8021e` | 101\* | timeout | timeout | timeout | 65.07 (40.73) | 30 | 13,519 | 77,094 |
| | 102 | timeout | timeout | timeout | 66.35 (38.40) | 30 | 11,003 | 97,397 |
| | 103 | timeout | timeout | timeout | 96.33 (41.53) | 30 | 11,744 | 162,833 |
| `08edcad` | 101 | 1051 / 1557 | 1734 / 2377 | 2042 / 2859 | 13.99 (11.97) | 0 | 3,832 | 6,588 |
| | 102 | 664 / 995 | 889 / 1442 | 1023 / 1786 | 12.86 (11.17) | 0 | 58 | 789 |
| | 103 | 1092 / 1364 | 1659 / 2124 | 1976 / 2316 | 14.29 (12.17) | 0 | 1,656 | 4,676 |

The change ends the collapse of [overload.md](overload.md), far outside the range. `SCHED_BATCH` alone did not: `0f8021e` has it, and
refused all those of about 15,000 transactions that did not time out. The host stays at 84 to 87% CPU, with a run-queue wait of 159 to 221 ms
per validator and block. The commit's parts (detection, batch lengths, one combiner for store votes) were not timed separately.

## Later changes together: 1,000 validators, 20 s

No `baseline` tag existed yet, so `08edcad` is the reference.

| Commit | Seed | Preliminary | Full | Saved | CPU | Round timeouts of 40 | Transaction timeouts of about 20,000 | View timeouts |
|---|---|---|---|---|---|---|---|---|
| `08edcad` | 601\* | 1312 / 1760 | 1976 / 2917 | 2307 / timeout | 15.18 (12.98) | 3 | 11,637 | 4 |
| | 602 | 1064 / 1667 | 1598 / 2248 | 1834 / 2687 | 13.64 (11.74) | 0 | 1,793 | 0 |
| | 603 | 829 / 1307 | 1209 / 1813 | 1319 / 2091 | 12.58 (10.86) | 0 | 432 | 1 |
| `c7b5463` | 601 | 1335 / 1919 | 1623 / 2342 | 1875 / 2769 | 15.38 (13.43) | 0 | 8,972 | 664 |
| | 602 | 1300 / 1766 | 1555 / 1961 | 1699 / 2202 | 15.60 (13.49) | 0 | 9,495 | 15 |
| | 603 | 1153 / 1960 | 1456 / 2526 | 1644 / 2803 | 14.95 (12.95) | 0 | 6,381 | 743 |

**No gain, and several regressions.** The full and saved levels and the transaction timeouts are inside the range. Outside it, and worse,
are the preliminary p99, CPU, view timeouts, the run-queue wait (174 to 240 ms before, 338 to 383 ms after), the time until blocks are
saved at the start (5.5 to 6.0 s, then 11 to 16 s), and the p50 of the validators' own `saved` stage (1.3 to 2.2 s, then 4.5 to 5.8 s).
In the `c7b5463` runs, 3, 108 and 47 validators sent no final diagnostics, so those counters are inexact.

## Higher priority for validators with a role: 1,000 validators, 10 s

| Commit | Seed | Preliminary | Full | Saved | CPU | Round timeouts of 20 | Transaction timeouts of about 10,000 | View timeouts |
|---|---|---|---|---|---|---|---|---|
| `e9d5210` | 701 | 934 / 1583 | 1364 / 1918 | 1499 / 2059 | 13.00 (11.31) | 0 | 359 | 0 |
| | 702 | 1462 / 1758 | 1946 / 2412 | 2262 / 2858 | 15.19 (12.99) | 0 | 2,473 | 0 |
| | 703 | 1265 / 1602 | 1879 / 2314 | 2204 / 2603 | 15.12 (12.98) | 0 | 3,561 | 57 |
| `6ebd07d` | 701 | 1329 / 1767 | 1501 / 2001 | 1672 / 2237 | 15.86 (13.84) | 0 | 5,757 | 94 |
| | 702 | 1259 / 2287 | 1595 / 2195 | 1786 / timeout | 14.82 (12.84) | 1 | 5,918 | 503 |
| | 703 | 1520 / 2047 | 1828 / 2466 | 1950 / 2631 | 16.08 (13.98) | 0 | 1,015 | 282 |

This commit alone reproduces the regressions above, probably because the validators without a role starve on a saturated host.
The preliminary p99, CPU, transaction and view timeouts, the run-queue wait (195 to 242 ms, then 340 to 394 ms) and the start
(5.2 to 6.4 s, then 10 to 16 s) are worse, outside the range. The full and saved levels are inside it. `11b6987` leaves
priorities alone on an oversubscribed host; it was not timed here.

## `individual` mode: 1,000 validators, 15 s

| Commit | Seed | All levels | CPU | Round timeouts of 30 | Missed slots | Hedges |
|---|---|---|---|---|---|---|
| `08edcad` | 201 | timeout | 485 (154) | 30 | 30 | 91,082 |
| | 202\* | timeout | no value | 30 | 29 | 43,507 |
| | 203 | timeout | no value | 30 | 30 | 125,821 |
| `a1c1bd9` | 201\* | timeout | no value | 30 | 30 | 60,851 |
| | 202 | timeout | no value | 30 | 30 | 65,380 |
| | 203 | timeout | 243 (96) | 30 | 26 | 36,543 |

Both commits collapse, at 100% CPU and with a combine backlog of 9 to 11. The harness printed 0.00 ms for "no value", which is not a
measurement. This mode was not timed again after `a1c1bd9`.

## Not timed

Presigning (`d8c4893`) and the allocator setting (`334270f`) have no figure of their own here.

## The tail of long runs

At 5c00569, three runs of 200 rounds had a p99 of 1,400 to 1,700 ms, and one of 40 rounds had 508. The guess was work that grows with time, or that all
validators do at one height. So `/proc/stat`, `/proc/diskstats` and `/proc/vmstat` were read every second, beside a process that synced one page every 20 ms.

**The guess was wrong.** A run of d2fdaca had 485 / 563 ms and no missed slot, and every series was flat for its 100 s: 54 to 63% user time, 17,000 to
20,000 writes and 275 to 365 MB a second, at most 1 MB of reads, and constant free memory. Slow rounds came with *steal time*, in which the hypervisor withholds the cores:

| Run | Steal time | Full p50 / maximum |
|---|---|---|
| 2c2d760, the first 54 of 200 rounds | 29 to 40% | 1,887 / 2,657 |
| The other 146. From the seventh on, all were under 600 ms | under 2% | 457 / 1,211 |
| 2c2d760, 500 validators in `individual` mode, 200 rounds | under 2% | 430 / 474 |

That first run had a p99 of 2,502 ms and 17 missed slots. Short runs of different variants on one machine had medians of 1,414, 672, 746, 624, 448 and 477 ms
at 15, 10, 7, 3, 0 and 0% steal time. The virtual disk slows with it, from 14 to 79 ms a sync, which is why the tail seemed to follow the disk.
`bench run` now prints the steal time. Two of the runs at 5c00569 had slow syncs with little steal time. That did not recur, so its cause is unknown.

Three runs of 290c255 then had 467 / 532, 468 / 581 and 482 / 699 ms, and no missed slot. So **one of three missed the p99 of 600 ms.** Its nine rounds above
that fell within five seconds, with 1 to 4% steal time and probe syncs of up to 176 ms. The mean steal time was 0.3 to 0.4% in all three, so the printed
figure does not reveal so short an episode.

What is left to the program is headroom: see the AVX2 code in `cpu-roofline.md`.

- **A real-time priority for the `log` thread** bounds what fewer or quicker wake-ups could gain, and gained nothing: 477 / 569 ms against 448 / 511, and with steal
  time 746 / 1,090 against 672 / 937. One run each.
- **Fewer disk requests.** A sync is three, even for an overwrite or with `O_DSYNC`: presumably the data, the inode and the flush, as this ext4 has no journal.
- **The prepare vote** leaves 35 to 49 ms after the block arrives, and the commit vote 5 ms after its proof, because 130 MB pass one disk. Syncing the block only before the
  commit vote would hide that, but a prepare proof could then outlive every copy of its block.
