# A step of the clocks was reported as a broken P5

**Found by** an independent test of the harness fixes, by a model.

**Symptom.** With all clocks set 25 s ahead, blocks kept arriving, and the check reported service without a new block.

**Cause.** It compared gaps between slots, which follow the validators' clocks, with probes on the harness's clock.

**Fix.** A gap ends no later than the first observation of its next block. With clocks that are behind, it starts at the observation of its
first block, but at most the injected offset after the slot.

**Test.** `step_of_the_clocks_is_no_outage_unless_the_blocks_stop`.

**Cost and alternatives.** None without an injected clock error.
