# The documented `chown` and `sync-state` failed on a new follower

**Found by** an independent test, by a model. After `init --upstream --data-dir`, the directory did not exist, and the service's user could not create it. A repetition as root left the application's files to root.

**Cause.** That form of `init` only recorded the path, and the check of the owner passed a missing directory.

**Fix.** `init` creates it. `sync-state` also checks the owner of the configuration.

**Test.** `copy_leaves_an_endpoint_that_stalls` checks the directory. **Cost.** None.
