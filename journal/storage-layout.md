# File layout for the syncs before votes

**Problem.** Two syncs a block are on the critical path, and in the benchmark 1,000 validators share one disk. The first version
(e11f7bd: a growing file, buffered writes) took 148 / 385 ms for the prepare sync and 123 / 424 ms for the commit sync (p50 / p99, one run).

**Method.** `cargo run --release -p tiercert-storage --example sync_latency -- LAYOUT...`: 1,000 threads (not processes), in thirds that
start 0, 60 and 130 ms into the slot, with 128 KiB blocks. Time counts from the scheduled start, so a late sync delays the next. The disk is
virtio with a write cache and no FUA, under ext4 without a journal. Other builds and tests ran on the machine throughout, so p99 is
noisy; cells give the range over all runs.

## Bare files

All threads wrote from one shared buffer here, which flatters direct I/O (see below).

| Layout | Runs | Prepare p50 | Prepare p99 | Commit p50 | Commit p99 | KiB written |
|---|---|---|---|---|---|---|
| `grow`: buffered, exact length | 3 | 81-125 | 209-259 | 51-107 | 182-244 | 142 |
| buffered, whole pages | 1 | 76 | 237 | 53 | 208 | 152 |
| `aligned`: buffered, each batch on a new page | 1 | 62 | 222 | 38 | 215 | 140 |
| `slack`: buffered, 8 KiB of zeros ahead | 1 | 89 | 245 | 62 | 234 | 175 |
| `slack+dontneed` | 1 | 90 | 293 | 73 | 307 | 174 |
| `fallocate`, buffered | 1 | 63 | 161 | 31 | 141 | 152 |
| `zero`, buffered | 1 | 58 | 238 | 39 | 201 | 315 |
| `chunk`, buffered | 2 | 27-51 | 48-248 | 13-27 | 24-205 | 900 |
| `direct` | 3 | 48-56 | 152-246 | 23-40 | 135-199 | 142 |
| `direct+dsync` | 1 | 56 | 203 | 35 | 170 | 142 |
| `direct+slack` | 1 | 59 | 258 | 33 | 218 | 150 |
| `direct+slack+sector`: 512-byte writes | 1 | 56 | 177 | 32 | 135 | 139 |
| `direct+fallocate` | 7 | 43-53 | 91-188 | 18-27 | 84-153 | 142 |
| `direct+zero`: zeros for one block, with the final sync | 10 | 26-32 | 59-174 | 11-16 | 34-166 | 282 |
| `direct+chunk`: zeros for several blocks, in a sync of their own | 6 | 25-1,311 | 64-2,898 | 13-1,402 | 88-2,926 | 295 |
| `direct+overwrite`: the whole file written beforehand, as a bound | 3 | 22-39 | 54-184 | 11-23 | 31-133 | 142 |

- `direct+zero` comes close to the bound. Its price is twice the bytes, and a final sync of about 45 ms instead of 14, which delays only `saved`.
- Larger chunks were expected to be better, with fewer allocations. Their bursts gave the worst tails instead.
- `O_DSYNC` gains nothing without FUA. `slack` gained nothing measurable by itself; the log keeps it so that the small records of a
  height need no allocation. Direct I/O also keeps the page cache from growing by 250 MB a second.
- Aligning each batch would cost 12 KiB for an empty block instead of 2 KiB, so the last page is rewritten instead.

## A wrong conclusion, and its cause

Built into the log, `direct+zero` was no better than the growing file: prepare p50 of 50-233 ms and p99 of 363-1,234 ms in five runs. Noise
was the first guess. Alternate runs showed otherwise: the bare file took 26-31 ms from the shared buffer, and 58-247 ms from a buffer for each
thread. The likely cause is that the device offers no indirect descriptors: a write from scattered 4 KiB pages takes over 30 slots of its
queue, and the shared buffer happened to be contiguous. A huge page is one segment. Three alternate runs each:

| Version | Prepare p50 | Prepare p99 | Commit p50 | Commit p99 | Final p50 | Final p99 |
|---|---|---|---|---|---|---|
| bare `grow`, the first version's layout | 69-125 | 201-299 | 36-89 | 150-312 | 21-29 | 38-170 |
| log: direct, zero fill, 4 KiB pages (c534808) | 42-164 | 192-738 | 20-154 | 127-806 | 63-206 | 269-819 |
| `log-growing`: direct, huge page, no zero fill | 52-63 | 158-371 | 24-49 | 124-362 | 12-17 | 20-242 |
| **`log`: direct, huge page, zero fill** | 23-29 | 58-86 | 11-16 | 32-50 | 37-50 | 151-181 |

**Choice.** The last row. It costs 2 MiB of resident memory, and CPU time is unchanged within the noise (1.2-1.6 ms a block against 1.1-1.9).
Zero fill stops above 256 KiB a block (`Limits::max_zero_fill_bytes`), where it would double a load that is already bound by bandwidth; that
threshold was not tuned. With 42 validators on the disk the layouts hardly differ: 2.0 against 2.6 ms, and 14 against 13 ms for 1.25 MiB blocks.

**Not measured.** Runs over 10 s: 1,000 validators write 600 MB a second this way, and a disk that cannot sustain that needs
`max_zero_fill_bytes = 0`. Also a journaling file system, and a kernel without transparent huge pages, where the second row applies.

## Zero fill lost in a real cluster

The choice above was wrong for the case that it was made for. With 1,000 threads on a quiet machine, three alternating runs still favour it:

| Layout | Prepare p50 | Commit p50 | Final p50 | KiB written |
|---|---|---|---|---|
| Zero fill | 20-26 | 10-13 | 34-47 | 294 |
| Growing | 35-51 | 11-22 | 9-13 | 149 |
| `fallocate` | 30-39 | 12-19 | 11-13 | 149 |

But those threads follow a fixed schedule. Among real processes a round takes longer, so the zeros probably compete with the next block's prepare syncs.
`scenarios/scale/one-machine.toml`, 32 cores without AVX-512, 30 rounds, full p50 / p99 in ms. Only the runs of one column shared a machine.

| Layout | First machine | Second machine, alternating | Mean sync, ms |
|---|---|---|---|
| Zero fill (917798c) | 611 / 683, 1,189 / 1,506 (busy host) | | 32, 73 |
| Growing | | 534 / 629, 585 / 670, 528 / 655 | 18-29 |
| `fallocate`, extending the file | 469 / 498 | 639 / 741 (busy host), 531 / 603, 502 / 544 | 10-32 |
| **`fallocate` with `KEEP_SIZE`** | | 512 / 687, 570 / 648, 494 / 680 | 15-22 |

**Choice.** `KEEP_SIZE` leaves the file's length, and so the recovery scan, as they were. Extending the file has similar medians and perhaps a better tail, which
these runs cannot settle. All validators reserved at the same height, so the size is now random. The only runs with that had a busy host, and gave
630 / 824, 657 / 795 and 1,200 / 1,862: its gain is not shown, and neither is a p99 of 600 ms. With 42 validators on a disk, dropping the zeros may cost
0.6 ms for the prepare sync, by the figure above.

## The shares of a genesis

`genesis` for 4,000 validators of width 6, on a busy machine, in seconds. With 10 validators it takes under 0.1 s.

| Writing the share files | Wall time |
|---|---|
| Two syncs for each (109c206) | 8.3 to 19.8, six runs |
| The same on 32 threads | 8.6, 9.3, 10.5 |
| **One `syncfs`**, before `genesis.json` marks the dealing as complete | 1.1, 2.0, 3.9 |
