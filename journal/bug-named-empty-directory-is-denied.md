# A child was denied an empty directory that its command named

**Found by** an independent test, by a model, on real processes. It was a regression of the [confinement](application-confinement.md) from empty directories.

**Symptom.** `sh -c 'cd lib/app; exec APP'` failed with "Permission denied" if `lib/app` was empty and beside the data directory.

**Cause.** The words of the command were split only at a space and `=`, which gave the path `lib/app;`.

**Fix.** They are also split at a shell's separators and quotes.

**What remains.** A command that names only a link to such a directory. Links are not resolved, because the application may have redirected one. Any file in the directory makes it accessible.

**Test.** `empty_directory_beside_the_nodes_is_private_unless_the_command_names_it`. `child_reads_an_empty_directory_that_the_command_names_by_a_link` is expected to fail.
