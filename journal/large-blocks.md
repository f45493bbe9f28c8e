# Blocks of 1.3 and 6.5 MB

**Problem.** 100 validators finalized 24,000 of 50,000 transactions a second, and the cause was unknown. At the peak load, 1,000 validators had a full p99 of
485 ms (target 450), and used 20 ms of CPU each for a block (target 10).

All runs are on 24 virtual machines of 8 cores, at MTU 1,500, with 12 to 40 rounds, so a p99 is the slowest round. The worst host's steal time was 12 to 45%.
Runs of one build differed by up to 20 ms in the median. Stage times are from temporary log lines.

## Roofline

A host carried 370 to 990 Mbit/s each way in an all-to-all TCP test, with a median of 800. It receives a body once, and sends about 1.3 bodies as a relay.
For 6.5 MB that takes 85 ms on the median host and 180 ms on the slowest. A view leaves 300 ms. So 50,000 a second fit only with one copy for each host.
More machines would not help, since each would still receive the body.

The generators, the HTTP API and admission were not the limit: at 25,000 a second the hosts used 2 to 3 cores, and the block took 356 ms to arrive.

## Each change

| Change | Its own gain |
|---|---|
| A host with 2 to 7 validators is a cell | At 25,000 a second, same build: full p50 458 to 321 ms, transaction p99 1,765 to 923 ms. A host receives about 70 Mbit/s, not 260 |
| Four unacknowledged stripes for each segment, not in all | At 36,000, same build: full p50 364 to 327 ms |
| Parity with AVX2, in columns, without a copy of the body | Not timed alone. Encoding and hashing 6.5 MB now take 5 to 8 ms. The library's scalar code made 52 million table lookups for that |
| Sealing from the pool's ids and entries | Selection and sealing of 18,000 transactions: about 20 to 9 ms |
| Hashing the body as it arrives | After the last stripe of 18,000 transactions: 14 to 4 ms, together with the next row. At the peak load: 2 to 1 ms, same build |
| Keeping buffers above 4 MiB | Zeroing the log's buffer was 1.3% of a host's samples at 38,000, before each prepare vote. Not timed alone |
| Integer sort keys for a backlog | Median selection from about 25 to 20 ms, within the noise. Without a backlog it takes 5 |
| The transfer budget leaves out 10 ns a byte of processing | See below |
| A submission's hedge follows the latest proof | See below |
| Expiries beside the ids | Walks over the body and hash tables at the peak load: 2.15 to 1.0 ms of CPU for a validator and block |
| Audit paths from the waiter's index | Tree jobs: 0.12 to 0.04 ms |
| One schedule for each host | 6.4% to 2.0% of the generators' samples at the peak load |
| No pass for a submission that joins a batch; messages encoded at their size | Protocol code 1.3 to 1.1 ms, and copies 1.0 to 0.9 ms. Both are within the differences among hosts |

## A backlog sustains itself

The load starts at once, and the first blocks hold 400, 6,300 and 17,000 transactions. So 50,000 wait, and only spare capacity removes them. Meanwhile the selection
is slower, the proofs of one block compete with the next upload, and clients submit again after 2 s.

| 50,000 a second | Transaction p99 |
|---|---|
| Cells, a larger window and faster sealing, with a transfer of 60% of a slot | Over 2.5 s in four runs. Blocks held about 24,000 |
| 75% of a slot | 1,052 and 1,068 ms. Not kept, since slow links need the margin (`rate-model.md`) |
| 60% and the processing time, which is 73% at this size | Over 2.5 s in two runs, with a steal time of 45% and 21% |
| The same with later hedges (acae88f) | **999 and 1,071 ms, none refused,** with a steal time of 13%. So the hedge's own gain is not separated from the hosts' |
| The same with the changes of `slow-links.md` | 2.4 to 3.7 s in five runs, three of them with a larger budget. 44,000 a second had 1,128 ms |

In several of the last runs every third round was short. A proposer counted its own link as infinite from half of `max_block_bytes` on, which is about what these links carry.
A region just below that passed as twice as slow, and got blocks of a third of the size. The simulator reproduces that, and f826065 fixes it. I had no further run on real machines.

## The peak load

| Build, in the order of the runs | Full p50 / p99 | CPU ms, combining aside |
|---|---|---|
| Before | 452 / 496 | 21.0 |
| After | 424 / 469 and 427 / 449 | 19.6 and 19.7 |

An earlier run before had 463 / 505. **Both targets are missed,** that of the p99 in one of two runs. The table has the ms for a validator and block, from the 900 busiest
symbols on three hosts. The two profiles are from different machines, and the second set had more of the clients.

| Part | Before | After | Least, estimated |
|---|---|---|---|
| Curve arithmetic | 2.8 | 3.0 | 2.8 |
| SHA-256: 9 compressions a transaction, in 16 lanes | 1.9 | 1.6 | 1.0 |
| AES-GCM and BLAKE3 | 1.2 | 1.3 | 0.9 |
| The main thread in the kernel | 3.4 | 3.7 | 1.5 |
| `http`: 5 transactions, their probes and 10 subscribers | 3.0 | 3.8 | 1.0 |
| Walks over the body, and hash tables | 2.2 | 0.8 | 0.4 |
| Copies and `malloc` | 1.6 | 1.6 | 0.5 |
| The log | 0.6 | 0.6 | 0.5 |
| Protocol, network and other code | 2.7 | 3.1 | 1.0 |

The least adds up to 9.6 ms, so the target needs every row at its floor. No function above 1.2 ms remains.

## Tried and deleted

| Design | Result |
|---|---|
| Relays on the proposer's host take parity instead of data, which halves what that host sends | Full p50 364 against 361 ms at 36,000 a second, 399 against 391 at 50,000, and 449 against 440 and 432 at the peak load |
| An upload window that grows with the acknowledged rate | No gain over the fixed one on these links, and 6% less throughput at 40 Mbit/s in the simulator |
| Six relays on a host instead of three | 424 against 431 ms, and 443 against 449, but 0.5 to 1 ms more CPU |
| Three other relays for each second segment | 456 against 449 ms |

Not built: stripes as slices of the receive buffer would save about 0.3 ms, but a faulty relay could then pin a large message with each small stripe. A route for batches of
transactions would lower the benchmark's cost, but not that of 100,000 independent senders.
