# The summary described rounds, a saved block and a fault that did not exist

**Found by** an independent test of an earlier fix, by a model. Its script is `summary-invents-timeout-before-fault`.

**Symptom.** A fault in the first interval printed "full p99 timeout ms before", and one after the last slot "slower than before". A run without a saved block printed
"the last saved block is on 4 disks". A fault whose `fraction` rounded to 0 passed.

**Cause.** The percentile of no rounds has the value of a timeout. Every disk holds height 0. A fault without planned targets needed none.

**Fix.** There is no comparison without rounds on both sides, so its limits are missed. Without a saved block, no disk counts. A positive `fraction` with a start or an end must hit a node.

A `fraction` that lasts for the whole run may still round to 0: the default sweep runs "2% offline" at 10 validators. Rounding up would make that 10%.

**Tests.** `disturbance_needs_rounds_on_both_sides`, `run_without_a_saved_block_counts_no_disk` and `fraction_that_rounds_to_no_node_is_unverified`.
