# A `set-address` correction that had ended applied again

**Found by** an independent test, by a model. Four validators moved from A to B. One roster listed B, a later one A, and every node then dialled B.

**Cause.** An entry matched by key and listed address alone, and nothing ended it.

**Fix.** An entry has the epoch of its command, and ends once a later epoch lists another address. A start replays the epochs since then. For earlier epochs, which a node with an empty disk passes through, the entry always applies.

**Tests.** `correction_of_epoch_0_outlasts_a_handover_and_ends_for_good_with_another_listed_address`.

**Cost.** The file has a new field, which release 0.5.0 refuses. An entry of that release has no epoch, and works as before. A start reads one file for each epoch since the oldest entry.
