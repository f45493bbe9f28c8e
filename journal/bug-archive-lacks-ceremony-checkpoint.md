# An archive from `sync-state` could not supply the ceremony of the present shares

**Found by** an independent test, by a model. Both archives had every block, but answered 404 for the checkpoint of the epoch that dealt the shares. A validator with a damaged copy cast no store vote, and `sync-state` failed.

**Cause.** A node replayed that epoch only if it lacked its share or pruned. An archive does neither.

**Fix.** An archive replays it too, whenever it lacks the checkpoint of that ceremony's start.

**Test.** `archive_from_sync_state_supplies_the_ceremony_of_the_present_shares`.

**Cost.** Such an archive reads that epoch's blocks once, on the `ceremony` thread. It serves no checkpoint of a later epoch until then. Not measured.
