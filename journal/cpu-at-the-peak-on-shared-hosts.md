# CPU time at the peak, on hosts that 41 validators share

**Problem.** At 25,000 transactions a second a validator took 35 ms for a block, and the goal was 18. **The goal is missed.** The changes below remove a few percent in profiles, and **no total shows them.**
The rest is spread so evenly that no local change reaches it. [cpu-at-the-peak.md](cpu-at-the-peak.md) has the earlier work.

## Method

The machine was shared with builds and tests, at a load average of 150 to 450. One executable took 35 to 61 ms in similar runs, so totals show nothing. The figures are shares of
`perf record -a -e cpu-clock -g`, with frame pointers and without LTO, which varied by about a tenth of their value. The virtual machines count no instructions.

Two methods remove the drift. One is two clusters side by side. The other is one cluster in which a preloaded library gives each third of the validators another variant.

## Where it goes

| % of a validator's CPU time | 102 validators on one machine | 1,000 on 24 machines: one host |
|---|---|---|
| Socket writes, with the loopback's delivery and the wake-up | 11 | |
| Socket reads and `epoll` | 9 | |
| All kernel time of the protocol thread | 20 | 21 |
| BLS and Ed25519, by function names | About 15 | About 13 |
| SHA-256 and BLAKE3 | 11 | 8 |
| `memmove` and `memset`, of which no caller has over 1.6 | 8 | 7 |
| `malloc` and `free` | 5 | 4 |
| AES | 3 | 2 |
| Validation, the transaction index and the settling of batches | 3 | 4 |
| HTTP | 8 to 10 | 10 |
| The `log` thread | 3.5 | 4 |
| **Proofs from stored blocks** | 0 to 2 | **5,** and 10 on a second host |

The rest is the passes over the protocol's parts, in which no function has 0.6%. With 102 validators, one of them has these events for each block:

| Event | Count |
|---|---|
| Returns from the wait for the network | 77 |
| Announcements of stripes, of 810 bytes. Only relays and repairers get them, so a larger set has fewer for each validator | 46 |
| Messages with stripes, of 136 KB | 26 |
| Acknowledgements of batches | 13 |
| Other messages | 49 |
| Allocations of the protocol thread, with 78 validators | 4,700 |

## Each change

| Change | Gain |
|---|---|
| **The ids of the last 16 blocks stay in memory,** up to 4.7 MB. A resent transaction or a late wait needs a proof after its block has left memory, and that read and hashed 3.3 MB in fresh pages | The thread `proof reads` fell from 1.1% to 0.05% side by side, and had no sample in a further run. It is the last row above, and grew with a host's lag |
| **A write has 63 KiB.** 64 KiB and four TLS records exceed one socket buffer, so each write sent a second of about 100 bytes | In a loop over a loopback connection, 230, 235 and 235 µs for a MiB instead of 328, 311 and 334. At MTU 1,500, 217, 212 and 234 instead of 359, 335 and 339. That is 0.3 ms for a block, and was within the noise of a cluster |
| A stored block is decoded without a copy, and served with one instead of two | Not measured |
| A body shares a batch of which it takes half, while it retains at most a ninth more than its length, as with the earlier limit of 90% of each batch. A quarter was undone, since no measurement justified its memory | Not measured. A batch that a body copies is also [written twice](batches-written-ahead.md) |
| [Batches are written ahead](batches-written-ahead.md) | It costs 2% |

## On the 24 machines

A build with these changes, and with others to the lanes and the timeouts, took 50.9 and 45.6 ms for a block, and release 0.5.0 took 45.2 in between. Those machines had only AVX2, and lost up to 61% to the hypervisor.
The thread `proof reads` still had 4% on two hosts, in a run with refusals and lagging hosts. Which requests missed the ids in memory was not traced.

Zeroing fresh pages took 4 and 6% there in the protocol thread alone. On one machine nearly all of that is socket buffers, with 1.5%. The rest may be a heap that grows and is trimmed under a backlog,
which a steady load on one machine did not reproduce.

## What failed

| Attempt | Result |
|---|---|
| Encrypting large messages from their own memory, without the copy into the write's buffer | The sending code outside the kernel had 3.6% with it and 3.4% without. The cost is the cache miss, which only moves to the next copy |
| A cache of the last 24 freed buffers of 1 to 40 KB before `malloc`, since TLS allocates 700 of those for a block | `malloc` had 5.6% with it and 5.1% without, in one cluster |
| Huge pages for the heap, again | 14,790 samples for 26 validators, and 14,250 for 25 without, in one cluster |
| The guess that the release of free memory causes the page faults | A steady validator has 110 to 126 faults for a block, of which the growth of the index explains 85 |

## What stands in the way

**The floor of 9 ms is that of a core of its own, with warm caches.** SHA-256 is the same work in every run, and its floor is 2.1 ms. With 102 validators it took 4.1 ms of 47, so work that cannot shrink
runs at half the speed on shared cores. By that factor the floor there is about 18 ms, which is the goal itself.

**Above that floor are the messages.** On the 24 machines a validator took 12.6 ms for a block at 1,000 transactions a second, where blocks carry their body, and 23 ms at 3,000, where batches do.
Those batches have an eighth of the peak's bytes. Each batch gives every validator three messages and a signature to verify, and makes it send two acknowledgements. Each message wakes a process whose caches
others have used since.

| Not built | Estimate | Why not |
|---|---|---|
| One relay of a host's cell for a small batch, instead of three | Two of five messages for each batch | All validators must agree on the tree, so it needs a new peer protocol |
| Acknowledgements only while a lane is near its window | Two of five | The source detects a queue by their delay |
| A TLS record layer that decrypts in place | 4% | It would replace that of `rustls`, with its key updates |
| Stripes that are decoded into their batch's buffer | 1.5% | Relays share a stripe while the buffer is still being written |
