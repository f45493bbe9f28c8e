# The disk check admitted a run that filled the disk

**Found by** an independent test of the harness, by a model.

**Symptom.** Ten validators ran out of space with 10% more than the harness had asked for.

**Cause.** The estimate lacked the space that each log reserves ahead, and the copies for `rollback_disk`.

**Fix.** It adds 256 blocks at the peak load for each validator, at most 16 MiB, and a chain for each copy.

**Test.** `required_disk_space_covers_reservations_and_backups`.

**Cost and alternatives.** `zaredo.toml` asks for 17 GB more. A flat 16 MiB would ask that of an idle cluster too.
