# Two mounts let two processes write one log

**Found by** an independent test from public bug reports, by a model, with two FUSE mounts of one directory.

**Cause.** The lock was on the directory's descriptor, which such file systems keep local.

**Fix.** The writer also locks the regular file `lock`. The directory's lock stays: it excludes earlier releases, and survives a deleted `lock`.

**Test.** `lock_file_excludes_a_second_writer_in_both_directions`.

**Cost.** One file and one descriptor. A mount that forwards no locks at all, such as NFS with `nolock`, still excludes nobody.
