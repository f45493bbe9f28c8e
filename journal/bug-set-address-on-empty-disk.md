# On a restored host, `set-address` moved another validator

**Found by** an independent test, by a model. A change had shifted the indices, and the command took `--index` for one of epoch 0.

**Cause.** The latest stored epoch counted as the present one.

**Fix.** The command refuses a data directory that is behind the floor file, or that has neither a log nor that file. The new option `--epoch` names the epoch of the index, and must be the stored one.

**What remains.** No file shows a change that a stopped node has missed, or that a backup without a floor file predates. The command now [asks the peers](bug-set-address-on-stopped-node.md).
A first version also refused the empty directory that `init --without-share` leaves, which broke a documented procedure. That directory now counts as one of epoch 0.

**Tests.** `a_validator_without_a_log_needs_the_epoch_and_one_without_a_share_moves_its_listener`, and the end of `correction_of_epoch_0_outlasts_a_handover_and_ends_for_good_with_another_listed_address`.

**Cost.** A node without a log needs `--epoch 0` on a chain that has had no change.
