# A false snapshot exhausted the ledger's memory

**Found by** an independent test, by a model. One endpoint offered the certified `app_hash` with 67 million invented accounts. The ledger aborted at 2 GB, and every `sync-state` failed, although four endpoints were correct.

**Cause.** The ledger kept all chunks in memory until the last. The newest offer came first, and the command took the application's exit as fatal.

**Fix.** The chunks are in the order of their paths. The ledger checks that order, keeps them in a file without a name, and computes the root in one pass with a stack of the tree's depth. Only the certified state is loaded.
For any other application, the command first offers the snapshots that several endpoints have. If the application ends, it names the source, starts the child again, and goes on.

**Rejected on paper.** A count of accounts in `app_hash` changes a released format. Range proofs need a second snapshot format, and a liar would offer the first for as long as it is accepted.

**Tests.** `false_snapshot_takes_no_memory`, `root_of_sorted_accounts_is_that_of_their_tree` and `no_single_endpoint_keeps_the_application_from_a_snapshot_or_leaves_it_a_part_of_one`.

**Cost.** A restoration writes its chunks once more, and hashes the tree twice. A false snapshot can take 3 GiB of the disk until it is rejected. No format changes.
