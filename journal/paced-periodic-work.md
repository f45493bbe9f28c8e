# All validators read their active segment at the same moment

**Problem.** With 1,000 validators on one machine, `zaredo.toml` stalled for 8 s, two minutes after the start, while the disk served 25,000 to 42,000 reads a second.
Step 61 of each scrub evicted `active.log` and read all its frame headers. By calculation that is about 360 pages for 240 blocks, so 360,000 reads, or 9 s at that rate.
The check every 10 s had a burst too: appends bypass the page cache, so each new page comes from the disk.

| Option, compared on paper | Result |
|---|---|
| Drop the uncached check | Damage on the disk would stay hidden until a restart loses the log |
| Only a random phase | Each validator would still read up to 4,096 pages at once |
| Evict single pages in turn | The kernel keeps a large folio that the range covers only in part, as after a backup has read the file |
| Direct reads | They need a second descriptor, aligned buffers, and a fallback for large sectors |
| **Regions of 2 MiB in turn, with a random phase** | Every header keeps both of its intervals. New ones are checked after 2 s instead of 10 |

| Other periodic work | Change |
|---|---|
| The scrub's step, and the allocator's check | A random phase. A missed tick is skipped: the old loop restarted from the present, so one stall aligned all validators |
| The daily pass | The second one begins after a random 12 to 24 hours |
| Changes of segment, reserved space, link probes, survey results | None: they were staggered already |
| The watchdog, the idle sync, UDP keepalives | None: they read nothing from the disk, and verify no signature |

**Tests.** `uncached_check_of_the_active_segment_is_spread_over_two_minutes` and `validators_that_start_together_begin_their_second_pass_in_different_steps` fail without the change.

**Measured.** `zaredo.toml` with 1,000 validators on one machine of 32 cores, alternately, at share width 5 and at most 0.3% steal time.
The later commit also has the commit gate and the supervisor, so this does not isolate the pacing.

| | dab586e | fb9754b |
|---|---|---|
| Full p99, ms | 1,314, 3,877, 3,928 | 1,314, 1,113, 1,260 |
| Full p50, ms | 462, 462, 474 | 479, 486, 461 |
| Missed slots | 0, 6, 12 | 1, 1, 1 |
| Refused transactions | 0, 5,352, 4,537 | 0, 0, 0 |
| CPU for each validator and block, ms | 11.1, 10.9, 10.6 | 11.3, 11.3, 10.8 |

Every run still has a round of 1.5 to 1.6 s.

## The remaining slow rounds

The guesses were the change of segment, the step of the roles at view 111, and the expiry of failures. A build that logged every proposal, skip vote, change of segment, late timer and
sync of over 150 ms ran `zaredo.toml` six times, beside samples of `/proc/stat` and `/proc/diskstats`. Every second run omitted the check of the active segment. Steal time was at most 0.2%.

| Check | Reads a second | Full p50 / p99, ms | Missed slots | Syncs over 150 ms | Slots near which the slow episodes began |
|---|---|---|---|---|---|
| On | 4,298 | 480 / 1,849 | 9 | 37,608 | 135, 205 (until 260) |
| Off | 12 | 468 / 1,435 | 1 | 16,672 | 115, 190, 260 |
| On | 4,274 | 478 / 1,839 | 12 | 46,499 | 135 (until 195), 250 |
| Off | 11 | 466 / 1,434 | 1 | 12,435 | 130, 190, 260 |
| On | 4,490 | 469 / 1,215 | 0 | 8,618 | 145, 215, 280 |
| Off | 11 | 469 / 1,593 | 0 | 7,247 | 155, 225 |

**All three guesses were wrong.** No view was skipped, no segment changed in the slowest rounds, and 1,000 simulated validators had no round over 425 ms in 140 s.
In every slow episode nearly all validators have syncs of 300 to 800 ms, while the cores are less busy than usual. Rounds then exceed 500 ms, each proposer is later than the last, and one misses its slot.

The episodes recur about every 70 slots, or 35 s, at no fixed height, and the disk gets no additional writes in them. No timer of a validator has that period. It is that of Linux's default
writeback, 30 s plus 5, so the likely cause is the hypervisor flushing the 270 MB/s that the virtual disk takes. That could not be observed from inside, and no run without validators has tested it.

The check's reads do not cause the episodes. They may prolong them: two of its three runs had one of about 30 s, and no other run had. Three runs do not establish that, and the check was kept.
Three earlier runs with 3 to 24% steal time in their slowest rounds had medians of 686 to 918 ms, and showed nothing.

## The disk does it without validators

1,000 threads each wrote to a file of their own twice a second, with direct I/O and `fdatasync`, for 85 s on an otherwise idle machine of the same kind. The two rates alternated.

| Bytes in each write | Rate | p90 of a write and its sync, in windows of 2 s |
|---|---|---|
| 132 KiB, as `zaredo.toml` | 270 MB/s | 1 ms, but **264 to 422 ms for 22 and 26 s** in two of three runs, from 50 s on. The third stayed within 14 ms |
| 8 KiB | 16 MB/s | At most 1 ms in all three runs |

So the episodes belong to the virtual disk at that rate, and no validator causes them. Which mechanism of the hypervisor does is still unknown. A vote must wait for its sync,
so the only cure is fewer validators on one disk.

At 2fa03fa, three alternating runs of `zaredo.toml` gave:

| | dab586e | 2fa03fa |
|---|---|---|
| Full p99, ms | 1,945, 4,105, 3,868 | **2,144**, 578, 567 |
| Missed slots | 2, 7, 6 | **16**, 0, 0 |
| Refused transactions | 0, 5,788, 4,836 | **1,356**, 0, 0 |

The median was 9 ms higher at 2fa03fa, and the CPU for each validator and block rose from 11.0 ms to between 11.2 and 11.6.
