# The documented `dkg` command never ended with different locales

**Found by** an independent test, by a model. bash sorts `entries/*.toml` by the locale, and each order is another setup chain.

**Cause.** The manual left the order of the roster to the shell.

**Fix.** `--roster` takes a directory, whose files it reads in byte order, and the manual uses that. The line that `dkg` logs while it lacks a quorum names the order.

**Rejected on paper.** Sorting the entries by vote key or by path. Release 0.5.0 promised that the arguments' order sets the indices, and programs rely on it.

**Tests.** `a_directory_of_entries_is_read_in_byte_order`.

**Cost.** A glob still depends on the locale.
