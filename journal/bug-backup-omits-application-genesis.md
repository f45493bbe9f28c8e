# The documented backup could not restore a validator with an application

**Found by** an independent test, by a model. The restored validator exited with `cannot read app.json`.

**Cause.** The manual's list omitted that file, which every start reads. The chain holds only its hash.

**Fix.** The list and the table of lost files name it.

**Test.** `backup_in_the_manual_covers_the_application_genesis`.
