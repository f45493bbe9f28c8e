# `sync-state` left half a snapshot in the application

**Found by** an independent test, by a model. The last candidate failed after its first chunk. The command exited with 0, and the application diverged at the first block.

**Cause.** "No snapshot was restored" was taken as "the application is empty". ABCI has no call that discards chunks, other than the next offer.

**Fix.** If the application has accepted an offer and no snapshot completes, the command fails, names the source, and asks for the state to be deleted.

**Test.** `no_single_endpoint_keeps_the_application_from_a_snapshot_or_leaves_it_a_part_of_one`.

**Cost.** If only a liar has a snapshot, the command fails until the operator removes that endpoint. It used to copy every block.
