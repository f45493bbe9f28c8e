# A step of the clocks was reported as a halt

**Found by** a reading of the harness's check, by a model, and then shown on real processes.

**Symptom.** All clocks were 25 s ahead from 3 s to 8 s. The check reported a halt from 8 s to 29 s. The promises allow the wait for the last slot, and
the reported interval was not that wait but the jump of the slots at 3 s.

**Cause.** Only the check of P5 converted gaps between slots to the harness's clock. That of availability compared them with the times of faults directly.

**Fix.** `list_block_gaps` converts them for both.

**Test.** `step_of_the_clocks_is_no_halt_after_the_fault_unless_the_blocks_stop`, which also has a real halt.

**Cost and alternatives.** None without an injected clock error. Nothing else was tried.
