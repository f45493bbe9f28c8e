# Intake and the highest rate

**Problem.** One validator took 38,000 transactions a second, on one saturated HTTP thread, and a constant limited the chain to 64,000.
The goals were 250,000 a second at one validator, and as many for the chain with a full p99 of 500 ms in 2 GB. The API alone now takes a million, but **both goals are missed:** one validator gets about 150,000 into the chain,
and the chain sustains 169,000 with a p99 of 1.2 s. Only runs of 8 s stayed within 500 ms at 175,000.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| A refusal within a batch | All later transactions get it too | Independent admission: a small transaction passed a refused large one, which leaves a gap in a sender's nonces |
| CheckTx | All checks of a request are queued together, and the last outcome sends one command | One check and admission at a time: a follower would pay a round trip to its upstream for each transaction |
| Payloads | A copy of each | Slices of the request: one accepted transaction would retain 1 MiB that no limit counts |
| Threads | Each connection stays on one single-threaded runtime | Work stealing, which reorders the requests of an HTTP/2 connection. Not measured |
| The cap | A parameter, which a genesis writes into `extended_parameters` | A key of `parameters`, which the clients of 0.4.0 reject. The chain id, which would prevent any change |
| The harness | It records one answer for each batch, and the audit finds the transactions on disk | A proof for each, at 0.3 ms, or 75 cores. The harness now uses 0.5 cores at 250,000 a second |

Several threads exposed two uses of `Arc::strong_count` that were right only on one: the last waiter for an id, and the first listener of a level. Both are counters now. Review found them, and no test reproduces either race.

## The chain

`scenarios/batches.toml` at share width 1 on an idle machine of 32 virtual cores without AVX-512, with data in memory: six validators, lanes, 250 ms blocks, three runs of 8 s.

| Offered | Final a second | Full p99 | CPU for a block, of 250 ms | Largest RSS |
|---|---|---|---|---|
| 100,000 | 100,000 | 442, 385, 380 | 108, 97, 90 | 232 MB |
| 175,000 | 164,000, 175,000, 175,000 | 902, 448, 456 | 221, 145, 140 | 426 MB |
| 250,000 | 207,000, 230,000, 235,000 | 997, 790, 621 | 220, 199, 180 | 546 MB |
| 250,000 at one validator | 157,000, 144,000, 146,000 | 516, 513, 516 | 132, 134, 135 | 532 MB |

**One run of 120 s at 175,000 was much worse:** 169,000 final, a full p50 of 836 ms and a p99 of 1,176, 133 of 480 slots missed, 277 ms of CPU for a block, and 944 MB.
It was not profiled. The index had grown to 13 million ids, and the logs to 33 GB of the machine's memory. So the short runs overstate what the chain sustains.

In those, a transaction costs each validator 3 to 4 µs, most of it on the protocol thread, which is therefore nearly always busy at 250,000.
The roofline is about 0.7 µs: 0.25 for the hashes, and the rest for encryption, three copies and the index. The profile at 95,000, on an overloaded machine, has no single cause:

| Part of the process's CPU, on the protocol thread | |
|---|---|
| `memmove`, with its page faults | 16% |
| Sockets and TLS | 14% |
| `malloc` and `free` | 9% |
| SHA-256 | 8% |
| Removal of final transactions from the pool and the lanes | 6% |
| Validity of a block's ids | 4% |

One validator alone refuses the rest although its CPU has room. The likely limit is its pool, which holds 7 × `max_block_bytes`, or 206,000 of these transactions, while each waits about 1.5 s for the one lane. That was not confirmed.

## What each change gains

| Change | Gain |
|---|---|
| Batches, on one thread with a stand-in for the protocol | 21,000 to 22,000 a second singly; 315,000 to 416,000 as JSON; 1.1 to 1.2 million in binary |
| Four threads instead of one, likewise | 80,000 to 86,000 singly; 1.1 to 1.4 million as JSON; 2.0 to 2.2 million in binary |
| Lanes instead of estimates, at 175,000 | 139,000 final and a p99 of 1,358 ms with estimates, in one run of 8 s |
| Two interleaved SHA-256 streams | An id takes 148 ns instead of 252, and a Merkle node 61 instead of 127. SHA-256 fell from 11.5% of the profile to 8% |
| 32-bit heights in the index | 20 bytes for an entry instead of 24, by calculation |
| mimalloc by `LD_PRELOAD` | None: 71, 69 and 70 ms for a block at 60,000 a second, against 65, 70 and 65 |
| Huge pages for `malloc` | None: 92, 67 and 64 ms |

## Not tried

- Decoding, hashing and sealing on a second thread. It is the next step, because no other part exceeds a sixth.
- A body that shares the buffers of its batches, which saves one copy and its page faults.
- Blocks above 16 MiB. The datagram transport, the catch-up buffers and the clients' limits all rest on that size. So 250,000 transactions of 250 bytes need an interval of at most 250 ms, and fill 98% of those blocks.
- A compact form of the index for expired ids, which are four fifths of it with a lifetime of 15 s.

## Lookups

| `cargo bench -p tiercert-api --bench lookups`, three runs on the idle machine | Goal | Measured |
|---|---|---|
| The oldest possible proof by id and expiry, from the page cache | 100 ms, 10 KB | 19 ms at most, 1.4 KB with four validators |
| Verified blocks of 500 transactions, in ranges | 2,000 a second | **1,280 to 1,310,** against 350 to 360 singly |

A range joins the documents of single blocks, so a slow reader holds one chunk, as before. One thread builds them all: it reads each block, hashes it again, and writes 270 KB of JSON.
Writing the hex without serde, and CRC-32 in place of SHA-256 for the parts, removed 35% of that thread's profile. A reader that parses nothing gets only 1,250 to 1,500, so the server is still a limit.
Next would be to trust the checksums of storage without hashing, and a binary form.

The outcome search, `watch` and the bridge still request single blocks. Their failover rests on the time of one block's download.

## Ranges in binary, and proofs from the disk

Verified ranges reached 1,190 to 1,340 blocks a second, against a goal of 2,000. The server and the client worked in turn. A profile showed that the server
spent about half of its time hashing stored blocks that have a checksum already, and that the client spent more on JSON than on hashes.
Without that hashing, and with a binary format, it is 2,200 to 2,680 in alternating runs. The hashing alone took unverified JSON from 1,340 to 1,470 up to 1,520 to 1,660.
That figure includes the benchmark's scan of the text, and is not profiled. A faster JSON parser was rejected on paper: 2,000 blocks a second are 4.3 Gbit/s of JSON.

From the disk, an old proof took a median of 65 to 71 ms and at most 111 ms, on a machine with a load average above 100. The search reads up to 33 MB, and waited for each block.
Reading 4 MiB ahead made that 31 to 34 ms and at most 70 ms there, and at most 41 ms on an idle machine. Ten times the load needs ten times the bytes, so it would take an index of ids.

`outcome` still proves an absence with up to 16 concurrent requests for single blocks. It must work with released nodes, and reads at most 125 s of blocks.
