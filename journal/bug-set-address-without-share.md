# `set-address` did not move the listener of a validator without a share

**Found by** an independent test, by a model. In epoch 0 it exited with 0, and nothing listened at the new address.

**Cause.** In epoch 0 the own index came from the configuration, which has none after `init --without-share`.

**Fix.** The vote key then gives it, as in later epochs.

**Tests.** `a_validator_without_a_log_needs_the_epoch_and_one_without_a_share_moves_its_listener`.

**Cost.** None.
