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

Every run still has a round of 1.5 to 1.6 s. Its cause is not known.
