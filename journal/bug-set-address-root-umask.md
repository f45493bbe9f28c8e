# `set-address` by root left a file that the service could not read

**Found by** an independent test, by a model. With the umask 027, the validator exited with status 2 at its restart.

**Cause.** Only a replaced file kept its owner and mode, and `genesis.json.addresses` was new.

**Fix.** A new file gets those of the genesis. In the service's directory, root also [runs as its owner](bug-root-writes-through-symlink.md).

**Tests.** `the_new_file_of_corrections_is_as_readable_as_the_genesis`.

**Cost.** None.
