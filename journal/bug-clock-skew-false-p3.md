# An injected clock error was reported as a broken P3

**Found by** an independent test of the harness, by a model.

**Symptom.** With all clocks 400 ms ahead, or one 24 ms ahead, blocks were "final before their slot", and the p99 was negative.

**Cause.** The check compared slots with the harness's clock. So did the check for blocks that become final in an outage.

**Fix.** A block may be 25 ms early, as the voting rule allows. Both checks add the offset by which t validators were ahead. A result with a
negative latency, or with `clock_skew` on t validators, does not count for a verdict.

**Test.** `block_may_precede_its_slot_by_the_clock_error_of_a_quorum`, `early_clocks_move_the_last_slot_that_may_become_final_in_an_outage`,
`latencies_that_early_clocks_may_have_shortened_do_not_count`.

**Cost and alternatives.** The old test called a block that was 1 µs early a violation, and uses 25.001 ms.
