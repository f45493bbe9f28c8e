# The harness

## Record first, judge later

The harness must not lie when it is paused, killed or missing on one host. Counting in memory and printing at the end
fails in all three cases. So a run only appends events to a history, and the summary and the check are functions of
the histories. Rounds come from the slot numbers and transactions from the seeded schedule, which the analysis
regenerates. Silence therefore becomes a timeout without any code that has to notice it, and one host is a merge of one.

The history is gzip-compressed JSON lines, so that `zcat` reads it. Measured at 100 validators: 8.4 bytes a
transaction, 45 bytes an observation and 40 bytes a trace. Observations grow with the bitmaps, and compress less when
each host has one observer. No binary format was tried.

A resubmitted transaction's two proofs cannot show that it is in the chain twice, since a validator indexes only one
position. That check reads the block bodies from a disk instead.

## The load generator distorted the transaction latency

The first version ran all transactions on one multi-threaded tokio runtime (6 threads at peak load). `perf` put 23% of the
harness's time in wake-ups and context switches and 19% in `malloc` and `free`. The replacement splits the entry
validators among up to 12 generators that share nothing, each with one thread, its own connections and its own
certificate cache. It verifies each certificate several times, and still uses less CPU. The thread count changed in the same
step, and its part in the gain was not measured separately.

`peak.toml` with 31 validators, width 5, 8 s, alternately, on a 32-core machine shared with other builds:

| Generator | Transaction p50 (ms) | p99 (ms) | Harness cores | Host CPU |
|---|---|---|---|---|
| shared runtime | 8,222; 807; 777 | timeout; 1,158; 1,150 | 1.59; 2.97; 2.92 | 100%; 37%; 27% |
| one runtime a thread | 656; 655; 655 | 998; 996; 1,017 | 2.24; 2.01; 2.28 | 35%; 32%; 46% |

Other processes saturated the host in the first run, so it says nothing about the generator. The round latency was the same in
the other five (full p50 359 to 364 ms), so about 140 ms of the old transaction latency was the harness's own queue.
The 10,000 subscribers, each with its own connection, took about 0.4 of those cores.

## Where the harness's own CPU goes

Timings here are from a 32-core machine that other builds shared, and are for steering only.

At 48 validators and 1,000 transactions a second it used 0.49 cores: load 74%, observers 20%, subscribers 3%, probes 2%. A transaction costs 0.38 ms at
4,000 a second and 0.26 ms at 25,000, spread flatly over the HTTP client, `malloc` (up to 25%) and wake-ups. No function was worth removing. Rejected
without a trial: one certificate cache for all observers, which would take the verification out of five of the six latencies, and a
coarser dispatch timer, which would add to every transaction's. So this cost was not cut. 50,000 a second need about 15 cores, or 0.6 on each of 24 hosts;
on this one machine, saturated, the generators got 2.7 cores and nearly every transaction timed out.

Splitting the generators by entry validator left the busiest entry, 13% of a Zipf load, on one thread. Entries now span threads by their share.

With 1,000 validators that never start (`faults.0.target.fraction=1`), alternately, at a load average above 200:

| Phase | Before (s) | After (s) |
|---|---|---|
| Audit and deletion, with 64 threads deleting | 12.9; 8.1; 10.7 | 4.5; 3.5; 3.4 |
| Preparation, without `syncfs` unless `--start-at` needs it | 3.7; 6.0; 6.6 | 6.2; 6.8; 7.3 |

Preparation waits for the disk, and showed no gain. Its "after" also has the new calibration, whose moves between cores wait under such a load.
At a load average of 50 it took 2.2 s.

## The time of `bench report`

Copies of one real summary with different seeds, alternately, on that shared machine:

| Input | Before (s) | After (s) |
|---|---|---|
| 6 runs of 300 rounds | 0.014 | not timed again |
| 210 runs of 3,000 rounds | 0.69; 0.97; 0.85 | 0.82; 0.82; 0.70 |
| 2,000 runs of 300 rounds | 14.9; 12.7; 12.4 | 0.83; 1.24; 1.45 |

The search for copies compared every pair of runs, and now only those of one size, mode and seed. This input is its worst case, since real runs differ in an
early field. Selecting percentiles instead of sorting, which `perf` put at 19% of the second row, showed no gain above the noise.
