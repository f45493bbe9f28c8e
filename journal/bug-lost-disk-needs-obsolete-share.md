# After a lost disk, a validator needed the share that a change had replaced

**Found by** an independent test, by a model. Without `share.key` and without `upstreams`, it exited with status 2. A replaced transport key had the same effect.

**Cause.** A key that does not match the genesis was fatal while the log was in epoch 0, as every empty log is.

**Fix.** The epoch of a lost or copied log is only a lower bound, so such a validator logs a warning and asks its peers. A wrong vote key is still fatal.

**Cost.** A validator that has lost both its disk and a share that is still valid runs without a share, and says so.

**Test.** `validator_with_an_empty_disk_needs_no_key_that_a_change_has_replaced`.
