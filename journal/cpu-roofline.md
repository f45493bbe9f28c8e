# A validator's CPU time for one block

**Problem.** At 109c206 a validator spent 9.0 ms on a block, combining aside, and the target was 4.5 ms. Huge pages, hints and signing ahead had
been added without a measurement. **The target is missed:** 1,000 validators on one machine without AVX-512 take 8.3 to 9.2 ms.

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

## The Miller loop with AVX2

Timers around each operation, in `one-machine.toml` at d2fdaca, on 32 threads of Zen 3 (no AVX-512) at width 5. The total was 11.3 ms.

| For each validator and block | Calls | ms |
|---|---|---|
| `verify_with_hint` | 3.95 | 3.16 |
| Checking shares; merging them | 0.14; 0.07 | 0.96; 0.42 |
| Signing the share; the votes | 1; 3.04 | 0.84; 0.79 |
| `aggregate` | 0.27 | 0.66 |
| Within these, on the main thread: Miller loops; their lines | 4.40; 3.40 | 2.34; 0.45 |
| Hashes to the curve; key sums; final exponentiations | 4.03; 4.45; 0.47 | 0.43; 0.31; 0.28 |

So nothing is verified or hashed twice. All that is not curve arithmetic takes 4.7 ms, which alone exceeds the target. Its largest
items are the kernel's wake-up and scheduling paths (0.8 ms), SHA-256 (0.26), `malloc` (0.2) and `memmove` (0.18).

The Miller loop was the one large item. AVX2 has only 32-bit multipliers, so a product takes 147 multiplications of 28-bit limbs with one level of
Karatsuba. The IFMA layout, an Fp2 coefficient in each of six lanes, does not fit four lanes. One Fp4 value does, and leaves none idle.

| Two pairs and a hint on Zen 3, µs, three runs | One thread, fastest call | 32 threads, median |
|---|---|---|
| `blst` | 328 | 533 to 589 |
| AVX2 intrinsics | 249 to 252 | 434 to 444 |
| A row of a product in assembly, since the compiler spilled the columns | 208, 208, 272 | 357 to 381 |
| **And the generator's lines normalized,** as for an aggregate | 198, 198, 273 | 321 to 372 |
| **And the group key's too,** as for a threshold signature | 187 | 322 to 349 |

The estimate had been 150 µs. The products do run near the limit of the vector units: normalizing saves 408 of them and 11 µs, so 26 ns for 294
instructions. But reductions and shuffles take as long again, and a sibling thread gains less than it does with `blst`.

| 1,000 validators, 30 rounds, alternating, no steal time | Full p50 | Slowest round | CPU ms, combining aside |
|---|---|---|---|
| `TIERCERT_DISABLE_IFMA=1` | 512, 483, 532 | 605, 508, 596 | 9.13, 9.38, 9.34 |
| AVX2 (2c2d760) | 447, 474, 453 | 497, 515, 492 | 8.40, 8.56, 8.34 |

Over 200 rounds on another machine, 290c255 took 8.97 to 9.19 ms. No Intel processor was timed. Processors with IFMA run the same code as before.

## Two designs that lost

Thread CPU time in µs, the fastest of 600 alternating calls on a busy machine with AVX-512, so only the ratios within a column count.

| | IFMA | AVX2 | `blst` |
|---|---|---|---|
| **The preliminary, full and saved certificates, each with its hint** | 602 | 1,105 | 1,270 |
| The three in one check | 808 | 1,564 | 1,562 |
| **A share of width 5 by five multiplications of `blst`** (no vector code in any column) | 588 | 468 | 435 |
| By a comb: four tables of 15 points, and a selection with masks | 455 | 369 | 340 |

A hint already removes the final exponentiation, and a batch needs one again, and weights. The comb would save under 0.2 ms, but its own code would read
the bits of secret keys (`secrets.md`).

## Not built

Each of these is estimated at 0.1 to 0.4 ms without IFMA: the lines of a variable key with AVX2, the subgroup checks in four lanes, five steps of a fixed
key's loop merged into one precomputed polynomial, and key sums from the previous set. Floating-point limbs would need 18,500 instructions a step
instead of 22,700, but Intel runs them on two ports instead of three.

A share of width 6, the commit vote and the store vote would fill eight lanes, for an estimated 1 ms in a cluster. Secret keys stay out of the unaudited
arithmetic (`secrets.md`). Hashing a block's four statements in lanes would save an estimated 0.2 ms, but a fault in it would be signed.
