# `bench run` passed P4 with a saved block destroyed on every disk

Found by an independent test of the harness, by a model. After a flipped bit in one sealed block of all four validators, the run said "on 4 disks", and `bench audit` "on 0 disks".

**Cause.** The run recorded each disk's tip without reading older blocks. It then read whole disks in search of the longest, and discarded the damage that it found.

**Fix.** Each disk that it reads whole gets a second audit event, unless `damage_disk` may have hit it.

**Limit.** The run stops at the first intact disk, so only `bench audit` finds damage in the older blocks of the others.

**Test.** `damage_that_the_search_for_the_longest_disk_finds_is_recorded` in `crates/bench/src/audit.rs`.

**Cost.** None: the same bytes are read.
