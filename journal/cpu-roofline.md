# A validator's CPU time for one block

**Problem.** At 109c206 a validator spent 9.0 ms on a block, combining aside, and the target was 4.5 ms. Huge pages, hints and signing ahead had
been added without a measurement. **The target is missed:** 1,000 validators on one machine without AVX-512 take 9.2 to 11.2 ms.

## The floor

Thread CPU time with warm caches and AVX-512 IFMA, from `cargo run --release -p tiercert-crypto --example benchmark -- primitives`. These are the
fastest of 301 calls, in the dev profile on a busy machine.

| Work that must stay | ms |
|---|---|
| Three votes, each with its hash to the curve | 0.40 |
| A share of width 6, extrapolated from 0.37 at width 4 | 0.53 |
| Three aggregates and a group signature, with hints | 0.58 |
| The proposal's signature | 0.04 |
| Hashing 500 transactions (`critical-path-cpu.md`) | 0.13 |

That is 1.7 ms before any sync or message. In a running cluster on the same machine, the main thread's curve arithmetic took 3.7 ms, which includes the
combiners' work. Cold caches and busy sibling threads are the likely cause of the rest. The virtual machine has no counters to confirm that.

## Where it goes

`scenarios/scale/one-machine.toml` at 917798c, on a quiet 32-core machine **without** AVX-512, by `perf record -a` over 8 s.

| Part | ms for each validator and block |
|---|---|
| `blst` on the main thread: signing and verifying | 5.22 |
| The `combine` thread | 1.39 |
| The main thread in the kernel | 1.14 |
| The `log` thread | 0.83 |
| `protocol` and `consensus` | 0.40 |
| Collections, the driver and other library code | 0.40 |
| Hashing; the network and TLS | 0.32 each |
| The `http` thread | 0.25 |
| `malloc`; `memcpy` | 0.22 each |
| The `allocator` and `history` threads | 0.03 |

The guess was that HTTP, scrubbing, the fault injector and the passes over the protocol's parts held 2 ms. Together they hold under 1 ms. In the simulator
at n = 1,000, no protocol function exceeds 1.4% of the samples. So the passes were left as they are.

## Each change by itself

168 validators on a quiet 32-core machine, the protocol of 109c206, width 6, 20 rounds, three alternating runs. The machine slowed from run to run, so
compare by position.

| Variant | Full p50, ms | CPU ms, combining aside | Decision |
|---|---|---|---|
| Unchanged | 357.2, 365.4, 366.9 | 11.9, 14.1, 14.7 | |
| Without huge pages for code and heap | 357.0, 368.0, 356.8 | 11.7, 13.8, 14.7 | No gain: deleted. c18a8c2 has the code |
| Without signing ahead | 361.5, 369.0, 371.4 | 12.6, 14.1, 14.8 | Kept: it gains 4 ms |
| Without hints | 360.2, 368.1, 367.3 | 14.9, 16.5, 16.6 | Kept: they save 1.9 to 3.0 ms of CPU |
| With mimalloc | 359.9, 368.7, 366.2 | 13.2, 15.3, 15.1 | Not adopted |

Scheduling, with 1,000 validators, as full p50 / p99. None was kept.

| Variant | With it | Without |
|---|---|---|
| `SCHED_BATCH`, one run | 613 / 695 | 611 / 683 |
| Each process pinned to two CPUs, one run | 595 / 685, and 0.7 ms less CPU | 611 / 683 |
| A time slice of 0.1 ms for the `log` thread. The host was busy, and more so in the runs without it | 615 / 725, 693 / 929, 612 / 886 | 1,200 / 1,862, 630 / 824, 657 / 795 |

- **Keys decode in lanes.** The first verification with 1,000 vote keys takes 10 ms, against 25 ms with `TIERCERT_DISABLE_IFMA=1` (busy machine).
- **The scrub** reads 1 MiB a second and ran until it reached the tip, which at peak load it cannot. A pass now ends at the tip of its start. Its gain was not measured.
- **No async runtime on the main thread** (24aff60). Under tokio a message cost three `epoll_wait` calls, a kernel timer and a poll of seven futures. It was not timed alone.
- **The disk** mattered more than any of these: see `storage-layout.md`.

## Not built

A share of width 6, the commit vote and the store vote would fill eight lanes, for an estimated 1 ms in a cluster. Secret keys stay out of the unaudited
arithmetic (`secrets.md`). Hashing a block's four statements in lanes would save an estimated 0.2 ms, but a fault in it would be signed.
