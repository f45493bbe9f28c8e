# A correct clock was blamed

**Found by** the simulator, with seed 77301563.

**Symptom.** A validator with a correct clock reported `clock_error_ms` 1641 at its start.

**Cause.** Two of six clocks jumped back for 8 ms, while they signed a survey. The bound on the cluster's time was the (f+1)-th lowest reading, so these
two outvoted three correct peers. The checker had not seen the short jump, and so demanded that no clock be blamed.

**Fix.** The bound is the reading that most of the signers do not exceed, and at least f+1. The checker is unchanged.

**Test.** `minority_of_slow_clocks_makes_no_correct_clock_wrong` in `crates/sim/tests/simulator/slow_clock.rs`. **Cost.** A higher reading, by at most the spread of the answers.
