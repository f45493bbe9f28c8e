# The confinement denied all of `/etc`

**Found by** an independent test, by a model, on real processes.

**Symptom.** With the keys in `/etc/tiercert` and the data in `/data`, the application could read nothing in `/etc`. Below a directory of mode 0711 it could not even run its executable.

**Cause.** A directory that cannot be listed stood for its entries, and was protected. The test for that case also matched a parent that is an entry of another parent.

**Fix.** The paths that the node or `command` names stand for the entries of such a directory. Each directory is listed once, so the grants cover no entry that the search for secrets has not seen.
A file that is replaced in a directory above the keys stays denied until the application restarts, since Landlock grants inodes.

**Test.** `parent_of_one_own_directory_beside_another_is_no_node`. The tests run as root, who can list every directory, so only the tester's script shows the second case.
