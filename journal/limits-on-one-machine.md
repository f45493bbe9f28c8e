# The highest rates, and slow links and disks, on real processes

**250,000 transactions a second hold for two minutes, with a full p99 under 500 ms in two runs of three. The payload's part of a limited link misses 60%,
and single rounds behind a slow link or a policer exceed 1 s.**

    scenarios/measure-limits target/release/tiercert /dev/shm batches duration_s=120 warmup_s=5

dab586e alternated with the code of e3db3197, three times on an idle virtual machine of 32 EPYC cores without AVX-512. The share width is 1, the delays are 20, 80 and 150 ms,
and the data is in memory that had been written once before. Times are in ms. The cases with an overload have 24 validators and last 16 s, and some ran in pairs.

| Case | dab586e | This version | Goal |
|---|---|---|---|
| `batches`: six validators, 250,000 a second for 120 s. Refused | | **0.07%,** 0, 0 | None |
| Its full p50 / p99 | | 390 / **645,** 389 / 480, 384 / 443 | 500 |
| Its transaction p99, and largest RSS in MB | | 1,887, 1,132, 1,040; 1,048, 1,032, 1,047 | 2,000 MB |
| `singles`: final ones a second, of 72,000 without `wait` | 64,000 each time, with a full p99 of 605, 572, 513 | | |
| One validator's intake for 20 s: `singles-at-one`, `batches-at-one` | 22,000, 22,200, 29,500 | 250,000 each time, with a full p99 of 434, 458, 405 | 250,000 |
| `links-100`: payload, in % of 100 Mbit/s | 25, 25, 25 | **39, 47, 40** | 60 |
| Its slowest round | 793, 756, 895 | 1,868, 460, 1,432 | |
| `links-20`: payload, in % of 20 Mbit/s | 23, 23, 23 | **32, 41, 44** | 60 |
| Its slowest round | 792, 769, 856 | 1,332, 1,016, 552 | |
| `slow-disk` of 1 MB/s: slowest round | 2,829, 4,273, 3,721 | 532, 513, 508 | 1,000 |
| `slow-link` of 10 Mbit/s: median round | 2,963, 2,328, 1,937 | 376, 392, 349 | |
| Its slowest round | 6,910, 3,996, 4,493 | 770, **2,093, 1,347** | 1,000 |
| `policers` of 10 Mbit/s: slowest round | 3,210, 3,601, 3,340 | **1,187,** 691, 624 | 1,000 |
| Its payload, in Mbit/s | 0.1, 0.1, 0.2 | 3.9, 4.2, 3.6 | |

In this version the excess is refused, but up to 0.9% time out behind the slow link, and 0.6% behind policers. On overloaded links its slowest round is longer than that of dab586e in four runs of six.
The generator of single submissions has 192 connections, and may be what limits one validator of dab586e: another reached 38,000.

## Why 13% were refused over 110 s

A block has at most 16 MiB, which this load fills in 256 ms. A view takes about 225 ms, so 30 ms more anywhere in it cap the rate. The cause was the virtual machine, whose memory is slow at its first use,
and the blocks in tmpfs take 0.4 GB of it a second. Single runs of 20 to 40 s on a new machine, in this order:

| Data | Interval | Prepare vote's write | Refused | Full p50 / p99 |
|---|---|---|---|---|
| In new memory | 225 | 71 | 12% | 701 / 918 |
| In the same memory again | 225 | 17 | None | 396 / 510 |
| Likewise | 245 | 21 | 0.04% | 469 / 555 |
| On one virtual disk for all six | 225 | 28 | 1.3% | 411 / 973 |

At 245 ms the blocks are 96% full, so the backlog of the start hardly drains. The scenario now has 230 instead of 250. No run of minutes used a disk.

| Step of the second run | Mean | Floor, estimated |
|---|---|---|
| Network | 293 | 293 |
| The previous view | 7 | 0 |
| Selecting 56,000 transactions, and their Merkle tree | 23 | 5 |
| The voter's tree, and validation | 6 | 5 |
| Writing 15 MB, and the commit vote's sync | 18 | 4 |
| Three aggregations, whose threads also hash batches and settle blocks | 52 | 8 |

A validator spends 2.6 µs on a transaction, against 0.6 for hashes, encryption and the index. The profile, from a busy machine with AVX-512, is flat. Hashing has 14%, sockets with TLS 9%, tmpfs 7%, validation 4% and the selection 4%.

**Not built.** Blocks of 32 MiB would remove the narrow range of intervals, but that limit is part of both clients and of the message format. The selection makes about eight operations on hash tables
for each transaction, of which matching by order could save half.

## The part of a link

On links of 100 Mbit/s, a validator sent 1.17 times the payload, and the busiest 1.46 times. So the roofline is 68%, and the simulator reaches 59%.
On real processes the links are under 60% full, and hardly drop a packet. The windows stay at their target of 200 ms above the base all the same. On a busy machine, the stripes of a batch
arrived over 100 to 350 ms, and its acknowledgement left up to 66 ms later. **Which queue holds them is not traced.** These single runs on that machine had batches as their load:

| Change | Payload, % |
|---|---|
| None | 39, 32 |
| TCP only | 33 |
| Queues of 300 ms instead of 50, and so no loss | 29 |
| Eight batches in a window instead of three | 27 |

The slow rounds behind one slow link and behind policers are not traced either. [lanes-only.md](lanes-only.md) has the attempts in the simulator.
