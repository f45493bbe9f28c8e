# In epoch 0, a pending change undid `set-address`

**Found by** an independent test, by a model. The change listed the addresses from before the move, and the chain halted at the next restarts.

**Cause.** In epoch 0 the command edited only the genesis.

**Fix.** It writes `genesis.json.addresses` in every epoch. After several moves in one epoch, the correction covers each earlier address, since a pending change may list any. That also covers a change proposed from the published genesis.

**Tests.** `correction_of_epoch_0_outlasts_a_handover_and_ends_for_good_with_another_listed_address`.

**Cost.** The directory of the genesis must be writable in epoch 0 too. A move back to the first address needs `set-address`, until a roster has listed another one.
