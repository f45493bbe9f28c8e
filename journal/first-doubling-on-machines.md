# The first doubling on real machines

**Questions,** which one machine of 32 cores cannot answer, since 500 validators saturate it during a ceremony:

1. Does `doubling.toml` take 500 validators to 1,000 within its limits, and if not, which step is slow?
2. Do the lanes work with 1,000 validators, and do they carry 25,000 transactions a second? They have run with at most 120.

The smallest cluster that answers both is the published one: 24 machines of 8 cores.

All runs are of bda82fe, with MTU 1,500, cubic and 0.1% loss. The cluster cost 34 core-hours.

## The doubling works

One run. [The figures](figures-of-0.5.0.md#doubling) meet the limits on timeouts, missed slots, activation and memory, and miss the full p99 of 500 ms.
The miss is not traced. The p99 of a block's arrival is 610 ms against a median of 160, so most of the tail precedes the first vote. A validator waited 108 ms a block
for a core, and the worst host had 55% steal time. The calibrated share width has not run.

Earlier runs on one machine, at 7a8f926: 100 to 200 with emulated packets had a slowest round of 617 ms, with the emulator as a bottleneck. 400 to 800 at a tenth of
the load took 123 s, with a round of 4,322 ms and 25 missed slots. Each node spent 26 ms on decoding the new vote keys within the first round, which now happens earlier.

## Neither data path carries the peak

`zaredo.toml` at 25,000 transactions a second and share width 6, for 40 s, in this order. The busiest host was saturated in every run.

| Data path | Completed | Refused | Timed out | Full p50 / p99, ms | Missed slots | CPU for each validator and block, ms | The busiest validator | Worst steal time |
|---|---|---|---|---|---|---|---|---|
| Lanes | 29% | 60% | 11% | 699 / 1,232 | 1 | 41.5 | 169 | 40% |
| Estimates | 29% | 70% | 1% | 1,126 / 1,995 | 11 | 34.1 | 182 | 63% |
| Lanes | 30% | 57% | 13% | 735 / 1,360 | 1 | 42.3 | 181 | 42% |
| Estimates | 54% | 46% | 0% | 896 / 1,408 | 2 | 33.2 | 193 | 63% |

Lanes run with 1,000 validators, and keep rounds shorter. But they accept transactions that are not final within 10 s, and use a quarter more CPU.
At 42 validators on 8 cores, 42 ms a block is 3.5 cores before the tunnels and the steal time. So the work of each validator is the first thing to profile. No profile was taken.
