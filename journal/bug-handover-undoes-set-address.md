# In epoch 0, a pending change undid `set-address`

**Found by** an independent test, by a model. The change listed the addresses from before the move, and the chain halted at the next restarts.

**Cause.** In epoch 0 the command edited only the genesis.

**Fix.** It writes `genesis.json.addresses` in every epoch. After several moves in one epoch, the correction covers each earlier address, since a pending change may list any. That also covers a change proposed from the published genesis.

**The first fix caused a halt,** which another independent test by a model found. After `set-address` from A to B, a change that meant a move back to A looked like one that predated the move, and all kept dialling B.
Nothing tells the two apart, so peers dial A too once a later epoch lists it: `validators_move_back_by_a_roster_that_lists_their_corrected_addresses`.

**Tests.** `correction_of_epoch_0_outlasts_a_handover_and_ends_for_good_with_another_listed_address`.

**Cost.** The directory of the genesis must be writable in epoch 0 too. After a move back, the first dial goes to the wrong address until `set-address` is run again.
