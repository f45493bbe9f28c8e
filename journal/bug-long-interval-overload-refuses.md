# At long intervals, an overload caused 503

**Found by** an independent test of overload, by a model, as a lead, and shown in the simulator.

**Symptom.** With blocks every 5 s, an overloaded validator is not ready for 50 to 70 ms. With blocks every 2 s, several are not ready for up to 0.9 s.

**Cause.** At every interval, P5 ends readiness 2 s after a slot whose block is missing. A long interval aimed at views of 1,200 ms and times out after 2,250 ms,
and the first estimates of the capacity are up to twice too high. The refusals are right, and the blocks too large. The nonces, which were suspected first, are on time.

**Tried, and not kept.** A lower limit on `transfer_us`, which a long interval adds to the timeouts, and so to the size of its blocks. It is 750 ms.

Seeds with such refusals, of 8, with four validators and a load of half the link rate:

| Added at most | 750 ms | 375 ms | 250 ms | 0 |
|---|---|---|---|---|
| 5 s, 20 Mbit/s, load at one validator | 3 | 0 | 0 | 0 |
| 5 s, 20 Mbit/s, at all | 1 | 0 | 0 | 0 |
| 2 s, 20 Mbit/s, at all | 5 | 0 | 0 | 0 |
| 2 s, 100 Mbit/s, at all | 4 | 0 | 0 | 4 |
| 2 s, 20 Mbit/s, at one | 4 | 4 | 3 | 2 |

375 ms costs 18 to 23% of the throughput, and no value cures the last row. The value also sets the initial block limit, and
`long_interval_refuses_nothing_from_the_start_of_a_load_at_one_validator` fails with 250 ms. With 375 ms it fails since 66be44c, which the table predates.
An ordinary load matters more than these brief refusals.

**Reduced** by a [slower growth of the first estimates](bug-admission-refuses-load-that-fits.md). At 5 s and 20 Mbit/s, 0 of 32 seeds miss with the load at one validator or at all,
where 15 did at one. At 2 s with the load at all, 4 of 32 still miss.

**Fix.** The target is at most half of those 2 s, and the initial limit is unchanged. No seed of 64 misses in any of the four cases: 2 or 5 s, with the load at one validator or at all.
Without it, 4 of 20 missed at 2 s with the load at all. A target of 900 ms gave the same result.

Dropping the rule that the saved height must rise within 2.3 s beyond an interval was tried before the slower growth. Half of the seeds still missed, by the bound of P5 itself.

**Cost.** At intervals over 1.05 s, overloaded links carry less. At 20 Mbit/s that is 650 in place of 764 kB/s with blocks every 2 s, and 288 in place of 347 kB/s every 5 s.

**Test.** `overload_leaves_validators_ready_at_long_intervals` in `crates/sim/tests/simulator/nonces.rs`.
