# The check accepted a wrong height, and two transactions at one position

**Found by** an independent test of the harness, by a model.

**Symptom.** It was a suspicion from the code. Edited histories confirmed it, and no validator is known to answer so.

**Cause.** A probe was compared only with the block at the height that it returned, and positions only within one transaction.

**Fix.** A request for a height must get that height, and the proven positions of all transactions must differ.

**Test.** `request_for_a_height_that_gets_another_real_block_is_a_violation`, `two_transactions_at_one_position_are_a_violation`.

**Cost and alternatives.** One sort of the proofs, at 24 bytes each.
