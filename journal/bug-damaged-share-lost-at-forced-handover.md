# A share file that was damaged at run time cost the share at a forced handover

**Found by** an independent test, by a model. One bit of `ceremony-*.share` flipped on a running validator. It entered the next epoch without its share, and one more failure halted the chain.

**Cause.** The entry into an epoch read the file again, and only a start derives a share again.

**Fix.** The process keeps the two shares that it has used last, and writes a file again that it cannot read.

**Tests.** `follower_and_derived_shares_outlast_a_forced_handover_of_a_later_epoch` now damages the file of a validator whose share is needed.

**Cost.** The share of one past epoch can stay in memory. Its file stays in any case.
