# An overload of tiny payloads halted a chain with small blocks

**Found by** an independent test, by a model.

**Symptom.** With blocks of 128 KiB and payloads of 8 bytes, finality stopped for 28 to 114 s.

**Cause.** Sources counted open batches in block bytes, and voters in memory. A full voter refused even what the current cut named.

**Fix.** One cost for all of them, and room for the current cut: [lane-memory.md](lane-memory.md).

**Test.** `overload_of_tiny_payloads_keeps_finality_and_fills_small_blocks` in `crates/sim/tests/simulator/lanes.rs`. Without the fix, 85% of its slots are missed. The script has 242 blocks in 120 s.

**Cost.** See [lane-memory.md](lane-memory.md#cost).
