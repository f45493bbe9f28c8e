# A validator's CPU time at 25,000 transactions a second and above

**Problem.** 1,000 validators on 24 machines refused 60% of that load, and CPU time was the guess. The cause was [the cut](peak-load-on-machines.md), and with that fixed
none is refused. This entry has the cost of the bytes. **The goals of 30 ms for a block at the peak and of a full p99 of 500 ms there are missed.**
[limits-on-one-machine.md](limits-on-one-machine.md) has the later runs at 250,000 a second.

## Profile and roofline

105 validators with `shard_size = 16`, width 6, data in memory, 1,000 single transactions a second and 24,000 in batches, of 50 at first and then of 200. `perf record -e cpu-clock -g` over 8 s, one run each,
with frame pointers and without LTO. The processor has AVX-512, and other work kept all 32 threads busy at a load average above 100, which inflates all figures.
The floors are estimates for a block of 12,500 transactions and 3.3 MB on a core of its own.

| ms for each validator and block | Floor | 2fa03fa | ee8ecaa |
|---|---|---|---|
| SHA-256 of ids and Merkle nodes: 101,000 compressions of 53 cycles | 2.1 | 7.6 | 6.9 |
| Sockets and TLS, with relaying: two kernel copies and AES | 1.5 | 6.6 | 6.3 |
| The `log` thread: a copy and a checksum. tmpfs adds 2.5 | 0.4 | 4.1 | 3.7 |
| BLAKE3 of the stripes | 0.6 | 1.3 | 1.1 |
| Building the block from its cut, with its share of SHA-256 | 1.0 | 4.5 | 2.4 |
| Lookups in the transaction index | 0.2 | 1.2 | 0.4 |
| All threads, including signatures (1.7 at the [least](cpu-roofline.md)) and HTTP | About 9 | 46.1 | 40.7 |

On the real machines a validator used 35.4 ms at 240bcec, with the whole load final. Earlier it used 41 ms for 28% of it.

## Each change

Most builds had several changes, so a gain is that of the functions concerned. A dash means that it was not measured by itself.

| Change | Gain |
|---|---|
| Messages of similar length are hashed together, and padded with vector stores | 12,500 ids in 2.6 to 3.0 ms instead of 3.2 to 3.4, the fastest of 60 calls. None for leaves and nodes |
| A batch stays encoded, a block copies whole ranges, and leaves are hashed on arrival | 2.1 ms less within the round, of which about 1 only moved before it |
| Final entries are matched against the block's order, and not looked up | 0.8 ms |
| The log checks a payload while it copies it | 0.4 ms |
| A pass visits only batches with work, and each keeps its relays | Those functions had 2.9% of the real hosts' time, and left the top of their profile. Nothing measurable with 105 validators |
| The allocator keeps what returns after a release; the log keeps its buffer across segments; index buckets start at their predecessors' size | - |
| A batch is read once in order before the walk over its entries | - . The walk took 0.7 ms, in cache misses |
| Validation uses one table of the block's size | 6.0 to about 3.5 ms with six validators, at 200,000 a second |
| No interval between batches of the largest size. It capped a lane at 190,000 a second | With the previous two and fewer searches of the pool: 121,000 to 194,000 a second at one validator |
| The pool is a queue, and a segment's payloads share buffers | - . Both had a fifth of an entry validator's protocol thread each, counting all of `malloc` |

## The work between the proposal and the vote

42 validators do it at once on 8 cores, so each millisecond costs a round five. The clusters had 18 and 27 validators, and ran side by side on a busy machine, once each.
The functions' times are from the example `block_costs`, for 12,500 transactions, in three alternating runs.

| Change | Gain |
|---|---|
| A body shares the buffers of the batches of which it takes 90% | Full p50 from 447 to 428 ms, and from 535 to 500. 4 and 6% less CPU time, and 12 and 19 MB less memory |
| Merkle nodes reuse one padding, and ids are grouped by their number of blocks without a sort | A root in 0.56 to 0.60 ms instead of 0.79 to 0.88. A whole block in 1.8 to 1.9 instead of 2.4 |
| The index appends its entries, and hashes only their positions | None with a warm cache, and not measured with a cold one. By calculation, 7.9 MB instead of 11 for a second of 250,000 |
| The last two together | Full p50 from 428 to 411 ms, and 1% less CPU time |
| Huge pages for the heap, through `GLIBC_TUNABLES` | 2% less CPU time and no shorter round, so not adopted |

On the 24 machines, a build with these and the [relays that take turns](overloaded-hosts.md#the-collapse-remains) refused nothing, with a full p50 of 498 ms and a p99 of 712, in one run at 40% steal time.
It used 33.4 ms for a block. Three runs of the build before had 576 to 630, 833 to 1,303 and 35.7 to 37.3, at 47 to 55%, and an earlier one at 40% had 487, 835 and 37.8. **So only the gain in CPU time is established.**
Of its mean round of 500 ms, the network takes 272, the merge of shares 95, the two aggregations 49, and the prepare vote's write 40. Building and validating the block takes 5.

## The ordinary load collapsed with lanes

`zaredo.toml` with 1,000 validators on an idle machine of 32 cores without AVX-512, width 5, 30 rounds. Each build alternated with 0.3.0, whose row has all six runs.

| Build | Full p50, ms | CPU ms for a block, combining aside | Messages | Handshakes |
|---|---|---|---|---|
| 0.3.0 | 446 to 485 | 8.7 to 9.3 | 17 | 0.13 |
| ebf8332 | 977, 1,575, 1,809 | 11.7, 13.4, 14.4 | 24, 51, 51 | 0.43 to 0.70 |
| ca96ecd | 680, 559, 522 | 11.1, 11.0, 10.4 | 22 to 23 | 0.35 to 0.38 |

Busy processors spread a block's stripes as a slow link does, so the sources changed to batches. Those cost more, were acknowledged late, and kept the lanes limited.
A large set now keeps a small load inline. 300 validators on seven saturated cores reproduce it: 46 messages and 11.8 ms before, 27 and 10.1 after.

The remaining 15 to 22% are **not traced.** 0.4.0 had added 9%. With 300 validators, the estimates and the lanes have the same handshakes, and the lanes one more message. In the simulator, receipts are 0.9.
In that profile, `blst`, which mostly signs, takes about 2.5 of 9.3 ms, system calls 1.1, and no function of the protocol over 0.05.

## 250,000 a second

`scenarios/batches.toml` at width 1 on that idle machine, with the data in memory, at ebf8332 and, for 70 s, ca96ecd. One run each.

| Interval, ms | Entry validators | Seconds | Refused | Full p50 / p99, ms | Largest RSS, MB |
|---|---|---|---|---|---|
| 250 | 6 | 12 | 0.03% | 459 / 520 | 708 |
| 250 | 1 | 12 | 6% | 415 / 512 | 740 |
| 200 | 6 | 12 | None | 429 / 515 | 645 |
| 200 | 1 | 12 | None | 504 / 644 | 719 |
| 200 | 6 | 70 | 11% | 649 / 984 | Not recorded |
| 200 | 6 | 110 | 13% | 679 / 1,026 | 1,354 |

At 250 ms the load fills 98% of the largest blocks, so a backlog never drains. In the run of 70 s, the `log` threads' kernel time grew from 0.04 to 0.2 cores each, and
the protocol threads' time did not grow. A vote waits for that write. The likely cause is tmpfs touching new memory of the virtual machine. No run used a disk.

## Not built

- Hashing batches on a thread of lower priority. They are the largest work that can delay a vote.
- Fewer copies. A byte is still copied about seven times.
- Writing batches to the log before their cut. On real machines the prepare vote leaves about 20 ms after the block is built.
- A smaller index. It grows by 0.7 MB a second for 77 s, and page faults were the third item of the real hosts' profile.
- Early sums and early merges.

## Against 0.4.0, at full length

The unchanged `zaredo.toml` on an idle machine of 32 EPYC cores, alternately. Steal time was 2.3% in the first run of dab586e, and otherwise at most 0.1%.

| | dab586e | d2f32c0 |
|---|---|---|
| Full p50, ms | 505, 456, 456 | **488, 486, 485** |
| Full p99 | 2,054, 3,407, 3,941 | 1,669, 1,323, 1,521 |
| Transaction p50 | 851, 788, 772 | 801, 791, 799 |
| Missed slots | 4, 7, 7 | 2, 0, 2 |
| Refused transactions | 31, 4,700, 5,167 | 15, 0, 143 |
| CPU ms for a block, combining aside | 10.05, 9.47, 9.48 | **10.31, 10.16, 10.22** |
| Mean sync, ms | 22, 24, 19 | 14, 14, 17 |

Every run of d2f32c0 has rounds of 1.4 to 2.2 s, whereas two of three at 2fa03fa had a p99 under 600 ms. These runs were not traced, so [the disk's episodes](paced-periodic-work.md) are only the likely cause.
