# A quorum of the genesis with empty disks stayed in epoch 0

**Found by** an independent test, by a model. Three of four first validators of a chain of ten lost their disks. They connected to each other, and refused the members that dialled them.

**Cause.** A stalled validator [admitted guests](leavers.md) only while it was connected to less than a quorum of its stored epoch. Peers that were as far behind counted too.

**Fix.** Every validator that stores no block for two intervals admits guests. A condition on the state of the log would have missed an undetected rollback, and validators that were merely stopped.

**Cost.** During a halt, strangers can hold four connections, over which they get no service.

**Test.** `quorum_of_the_genesis_with_empty_disks_learns_the_present_epoch`.
