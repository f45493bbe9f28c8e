# A validator without its disk and its share started once, and exited at its next restart

**Found by** an independent test, by a model. In epoch 0 and without `upstreams`, the second start ended with status 2, which systemd does not restart.

**Cause.** The missing share was tolerated only while the log was lost or a copy, and the recovery clears that state.

**Fix.** A start that does without a key of the genesis writes `genesis-key.missing` into the data directory, and later starts honor it. A start with the key, or in a later epoch, deletes it.
The error of a first start names both remedies.

**Rejected.** Tolerating a missing share at every start. A wrong path or mode of `share.key` would then silently use up one of the f faults, where status 2 now shows it to the operator who caused it.

**Test.** `validator_that_has_started_without_its_disk_and_its_share_starts_again`.
