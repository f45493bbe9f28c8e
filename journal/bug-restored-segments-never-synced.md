# A restored validator signed as saved what nobody had synced

**Found by** an independent test of storage, by a model. After restores with `cp -a` and a power cut, every sealed segment was empty.

**Cause.** A start synced only `active.log` and the directory. It assumed that its own writer had produced the other files.

**Fix.** A start syncs the sealed segments, the index and the directory's ancestors. Above 256 segments it calls `syncfs`, so that its duration
does not grow with history. `syncfs` alone would make every start wait for the writes of other programs, such as 999 other validators.

**Test.** `start_syncs_every_file_of_a_copy_and_its_parent_directory`.

**Cost.** Up to about 260 more syncs of clean files at each start.
