# Views passed at network speed while the chain waited for its next slot

**Found by** an independent test of the core, by a model.

**Symptom.** After all clocks were set back, four validators skipped up to 170 views a second, each with a synced vote and a proof that is kept.

**Cause.** A voter skipped a proposal at once if its slot was too far ahead. That serves to replace a proposer that chose a distant slot. Here every proposer
had to choose one, because slots increase.

**Fix.** A proposal for the slot right after the latest block's waits for the view's timeout, since no other proposer could offer an earlier one. Such a view
is no sample of the network's slowness.

**Rejected.** A proposer that waits for its own wall clock would lose its slot whenever that clock alone is behind. Views that never time out while the slot is
ahead would let one slow clock withhold the skip votes that a bare quorum needs.

**Test.** `wrong_clock::views_last_for_their_timeout_while_the_chain_waits_for_its_next_slot`: 3,536 views in 29 s without the fix.

**Cost.** A validator whose clock is far behind casts its skip vote at the timeout, like the others. The wait still adds a skip proof every 2 s.
