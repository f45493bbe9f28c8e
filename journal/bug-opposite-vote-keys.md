# Opposite vote keys made a correct combiner send an invalid aggregate

**Found by** an independent review of the code, by a model, and then shown in the simulator.

**Cause.** Faulty validators can register keys that add up to the identity, each with a valid proof of possession. A combiner verified their votes in two batches, and added the sums unchecked.
The result was the identity, which every aggregator rejects, and for which it blames the sender.

**Fix.** A combiner discards a batch that cancels its earlier sum. Only faulty validators can be in either. The genesis cannot exclude such keys, since any subset may cancel.

**Test.** `votes_with_opposite_keys_get_no_correct_combiner_blamed` in `crates/sim/tests/simulator/signed_input.rs`. **Cost.** None.
