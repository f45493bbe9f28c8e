# `bench audit` read only the disks of the first history

**Found by** an independent test of the harness, by a model. With several hosts or runs in its directory, erased disks passed the check.

**Cause.** The command assumed one host of one run.

**Fix.** It audits every host whose data is on the machine, and writes each result beside that host's history. Nothing else was tried.

**Test.** `audit_reads_the_disks_of_every_run_in_its_directory`.

**Cost.** It reads more disks.
