# The service's user could make root overwrite any file

**Found by** an independent test, by a model. It replaced `roster-entry.toml` with a link, and root's `keygen --keep-keys` overwrote the target.

**Cause.** An atomic write followed any link. The same user also controls the paths in `config.toml` and the names in the data directory, so `set-address`, `init`, `dkg` and `node` had variants.

**Fix.** Root becomes the owner of the node's directory before such a command, and keeps only `CAP_DAC_READ_SEARCH`, so that it can read the operator's arguments.
For other directories, an atomic write follows only the links of root and of its own user, and the storage creates no file through a link.

**Rejected on paper.** Only the check of a link's owner: a path in the configuration needs no link. Refusing root, as `mark-restored` did: the manual has root run `set-address` and `keygen`.

**Two faults of the first fix,** from another independent test by a model. With a key directory of root, `node` stayed root, and followed the service's links in the data directory. It now becomes the owner of that one.
And a node of 0.5.0 that root ran in a directory which another user had created could no longer start. Root now keeps a node whose configuration, data directory and log are its own. The log alone did not suffice: a third test renamed a file of root to `x.log`.
`root_runs_a_node_as_the_owner_of_its_data_directory_unless_the_log_is_its_own` shows both.

**Tests.** `root_writes_in_the_directory_of_the_service_with_its_rights` and `root_follows_no_link_of_the_service_outside_its_key_directory`. Both need root.

**Cost.** A node that root runs in another user's directory now needs a data directory that this user can write. So does `init` there, for a new `--data-dir`. Where root lacks the capability, as in a default container, that user must be able to read the arguments.
