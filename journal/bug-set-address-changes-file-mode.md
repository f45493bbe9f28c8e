# `set-address` changed the mode of the files that it replaced

**Found by** an independent test of the operator's tools, by a model. Run by root with umask 027, it left `genesis.json` unreadable for the service.

**Cause.** A replacement kept the owner, and took its mode from the umask.

**Fix.** A public file keeps its mode too. A secret always gets 0600.

**Test.** `a_change_keeps_the_mode_of_each_file`. **Cost.** None.
