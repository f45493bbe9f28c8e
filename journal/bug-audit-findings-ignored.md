# `bench check` ignored the loss that `bench audit` found

**Found by** an independent test of the harness, by a model.

**Symptom.** Every log was truncated after a run. The audit recorded height 9 against a saved height of 21, and the check passed.

**Cause.** The check took the maximum over all audits of a disk, so the one at the run's end always won.

**Fix.** Each history has an id that orders those of its host, and the last audit counts. Histories of 0.3.0 are ordered by their file
names. A summary lists the ids that it covers, so a report refuses it until a later audit is
merged.

**Test.** `last_audit_of_a_disk_counts_in_any_order_of_the_files`, `audit_that_finds_a_loss_fails_the_check_and_outdates_the_summary`.

**Cost and alternatives.** The minimum needs no order, but is wrong for a host that was audited after a power loss and then rejoined.
