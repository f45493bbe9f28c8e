# Fuzzing

**Problem.** No test mutated the wire, log or proof input systematically.

**Choices.** libFuzzer with the coverage flags of stable Rust. The log target replaces CRC-32 by a constant, because a mutation
otherwise only ever tests the checksum. The transport target first compiled the transport's private modules by path, and now uses
`Network` on loopback: that is slower, but covers the engine and survives a restructuring. CI lints in the fuzzer's own build: a
separate `cargo clippy` took 71 s beside a build of 83 s on 4 cores of a busy machine. `opt-level = 0` built in 54 s, but ran about
ten times fewer inputs.

**Findings.** All are in the log: overflows on impossible heights and segment numbers, a recovery that tried every height below a
far tip, a final frame that referred to another block, and an old `active.log` that was trusted when its sealed copy was missing.

**Planted faults.** One fault per target was hidden behind a constant, and each run began from the seeds alone, on a busy machine.

| Run | Constants | Found |
|---|---|---|
| 150 s | 64 bits in `message`, `log` and `transport`; 4 decimal digits in `proof` and `config`; 4 bits in `validator` | `message` only |
| 120 s, with `-use_value_profile=1` and `-entropic_scale_per_exec_time=1` | the same | `message` only |
| 45 s, with the second option only | `message` the same, the others of about one byte | none |

Crafted inputs for the last faults made `config`, `proof` and `transport` fail, so their checks work and the search is what is weak.
The one crafted input for `validator` did not reach its fault. So minutes of fuzzing say little about a fault behind a constant,
except in `message`. The value profile found nothing more, and is off. Preferring fast inputs stays: `transport` ran 386 to 424
inputs a second with it, and 102 without. Next to try: mutation of decoded values instead of bytes, and smaller seeds.
