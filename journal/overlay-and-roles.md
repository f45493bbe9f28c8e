# Overlay and roles

Departures from the starting design, and the flaws that prompted them. All were decided on paper unless a figure is given.

| Starting design | Flaw | Built instead |
|---|---|---|
| Roles rotate with the view | A new TLS connection across regions costs 2.5 round trips, 750 ms on the longest link | Roles last 256 views. Only proposers change per view, and they connect five views ahead |
| Draw the proposer from the reported validators | A faulty proposer omits the few honest validators ahead of the next faulty one, and so on for ever. A union of k reports only delays that | A cursor in the block metadata that passes over at most f validators per cycle |
| Blocks report who voted | A certificate lists only the fastest t, so the slowest region would never be reported | Combiners report the senders that they heard, with no signature check |
| Widen to direct delivery | All-to-all at 1,000 validators is 500,000 connections, at the moment when the cluster is weakest | Two collectors that rotate with the wall clock and keep what they get |
| The shard combiner checks the shares | In `individual` mode 30 shares take 150 ms on one thread | Check groups of 8, or 4 in `individual` mode |
| Ask t peers at every start | See below | Delegates |

## Recovery through delegates

Asking 667 peers directly costs 0.5 ms of handshake each, about 350 CPU-seconds when 1,000 validators start. On a machine shared
with compilers, 265,000 sockets were open 12 s into a start, and no block was saved after 34 s. One delegate per shard returns 31
signed answers over one connection, and one round of signatures covers all waiting nonces.

That alone did not fix the start, which was my wrong guess: the launcher spawned about 80 processes a second, one after the other,
and fewer as the load rose. With 32 spawning threads and the changes in `overload.md`, an idle 32-core machine saved its first block
13 s after the start of the first process.

## Shard size and redundancy against hedging on a timer

24 machines of 8 cores, 1,000 validators, the Zaredo scenario, one run of 40 or 50 rounds each, at `d8c4893`:

| Variant | p99 preliminary / full / saved (ms) | CPU per validator and block |
|---|---|---|
| Shards of 32, redundancy 2 | 345 / 371 / 435 | 8.8 ms |
| Shards of 32, redundancy 1 | 341 / 367 / 431 | 7.8 ms |
| Shards of 16, redundancy 2 | 342 / 367 / 433 | 9.1 ms |

The differences in latency are within the spread of runs. Smaller shards double the aggregators' connections.

12 machines, 500 validators, one run each, at `41b96b4`:

| Variant | Zaredo: full p99 | `combiners.toml`: slowest round | Its hedges | CPU per validator and block |
|---|---|---|---|---|
| Redundancy 2 | 358 ms | 444 ms | 91 | 8.9 ms |
| Redundancy 1, hedging on a timer | 357 ms | 446 ms | 289 | 8.2 ms |

**Choice.** Redundancy 2, for 8% more CPU. I expected redundancy 1 to lose clearly under faults, and the rounds do not show that: the
quorum forms without three shards, and no observer sat on one of them. But each such shard's own clients wait for a 400 ms hedge at every
step, which the tripled hedge count reflects, and with a thin margin the quorum needs those shards. Shards of 16 were not run under faults.
