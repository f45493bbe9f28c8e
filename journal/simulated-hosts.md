# Hosts in the simulator

## The problem

Version 0.2.0 passed every simulated test, and collapsed with 1,000 processes on one machine. In the simulator a validator's
thread took no time, every connection was open, and each process had a disk of its own. So a repetition cost nothing, and no
test could see that slowness made work.

## The model

| Option | Verdict |
|---|---|
| A random delay for each process, as `max_sync_us` has | Rejected without a trial: a delay that does not depend on the work has no feedback |
| A queue of operations with fixed costs | Rejected: the cost of a message is known only once it has been handled |
| Round-robin time slices of 3 ms. A slice is computed at its start, with a wrapper around the signature scheme as the meter | Chosen |

A connection is two events, one at each end, so a handshake also waits for both cores. The disk is one queue with 80 µs for each
sync, which gives the measured median of 40 ms for 1,000 at once. Linux favours threads that have slept, which the model does not.
It also lacks caches, memory bandwidth, TCP's timeouts and the limit of 512 connections.

The costs come from counters in 1,000 real validators: for a block without a role, 1.21 ms of signing, 1.26 of verification, 0.55
for 3 syncs, 0.96 for 16 reads, 0.28 for 7 writes, 1.49 for 19 wake-ups with their passes, 1.09 for the rest, and 0.5 ms for each
handshake. The costs of share checks and merges are fitted to the totals of checkers and mergers.

## What it showed

100 validators on one host. Counts are for a validator and block, with the overlay of 0.2.0, on 3 cores:

| | Healthy | Disk twice as slow | Ten times |
|---|---|---|---|
| Messages | 29 | 78 | 280 |
| Of those, certificates; shard aggregates | 10.5; 2.1 | 46; 9.7 | 93; 79 |
| Signature checks | 5.5 | 6.4 | 43 |
| CPU, ms | 10.6 | 14.7 | 50 |

With the CPU twice as slow, it saved no block in 20 s. So the model has the real collapse.

The first version of the new failover passed 3 of the 7 tests. Each timeout opened a round of probes, and before the first
certificate no timeout can grow: on a host ten times too slow, probes took 85% of the CPU and the cluster never started. A disk stall
of 5 s cost 290 probes for each validator. Backing off the rounds within a view fixed both, by itself. The remaining two tests failed
because each slow view counted as a stall and started a survey: 28 messages a block.

## Timeouts from the validator's own slowness

Once the surveys were paced, and withholders could no longer raise the timeouts, the overlay itself collapsed again. The table has
messages for a validator and block over 20 blocks, on 2 or 3 seeds, both from a slow start and after a sudden slowdown. Healthy is 32.

| Timeouts follow | CPU 4 times slower | CPU 10 times | Disk 10 times |
|---|---|---|---|
| Certificates, and twice the completed syncs | 35 to 55 | 44 to 1,154, and a start takes 35 to 54 s | 64 to 80 |
| Also 16 times the lateness of timers (chosen) | 31 to 33 | 32 to 36, and a start takes 15 s | 66 to 81 |
| That, and the view timeout follows it too | 31 to 33 | 32 to 34 | 72 to 83 |
| That, with all factors doubled | 31 to 33 | 32 to 33, and a start takes 31 s | 71 to 96 |
| The chosen row, and 8 times the completed syncs | | | 42 to 51 |
| Also the age of the outstanding sync | | | 36 to 40 |
| Also no probes while that sync is overdue (chosen) | | | 33 to 36 |

The view timeout was left alone: it gained little for the CPU, and nothing for the disk when it followed the syncs.

## Speed

A profile at n = 1,000 was flat. Its top entry, 11%, was `memmove`, so the events in the queue are now boxed; that gain was not
measured apart. A block takes about 0.6 s there (busy machine, for steering only).
