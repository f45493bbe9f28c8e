# Any validator could acknowledge all batches for its whole shard

**Found by** a review of the design, by a model.

**Symptom.** None was seen. About 23 faulty validators of 1,000 could have disabled every congestion window, with one message each.

**Cause.** In a large set a source believed each member of a shard for all its members, with any sequence.

**Fix.** Only the first three combiners of a shard speak for it, and only for batches that were sent. A forged quorum then takes about a quarter of the validators: with a faulty fraction p, the forged one is 1 - (1 - p)^4. To tolerate a third, acknowledgements would need signatures, and so a new version of the peer protocol. A majority of three combiners would let a third of the validators hide true acknowledgements instead.

A validator's own acknowledgement may still have any sequence, since a faulty one can claim each batch anyway. Bounding those too made the faulty source of `sources_that_flood_their_lanes_cost_few_slots` limit its lane, which cost 4 to 14% refusals. So a faulty source that floods its lane and claims a limit still causes refusals, as one with false tips does.

**Test.** `only_combiners_acknowledge_for_their_shard_and_only_batches_that_were_sent` in `crates/sim/tests/simulator/lanes.rs`. Without the fix, the sources send 7.3 MB without a true acknowledgement, and with it under 1.5.

**Cost.** If all three have failed, the shard's acknowledgements are lost until the roles change. The cases of 120 validators in `tiercert-sim compare` are unchanged.
