# The one-time backup of the keys restored outdated addresses

**Found by** an independent test of the operator's tools, by a model. After two validators had moved, one that was restored from its backup could not reach t peers, and never voted.

**Cause.** The manual said to back up once, but `set-address` and parameter edits change files of that backup, and the chain id covers neither.

**Fix.** The manual and the output of `set-address` ask for a new backup, and the restore procedure says how to update an older one. No code can
repair it: a validator has no trusted source of addresses but its genesis.

**Test.** None can fail, as the defect was in the procedure. **Cost.** A backup after each such change.
