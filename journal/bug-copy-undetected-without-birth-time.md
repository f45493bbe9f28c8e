# Without birth times, a copy passed for the original

**Found by** an independent test of the fix for restores, by a model. On ext4 with 128-byte inodes, a backup that was unpacked on a new file system got its old inode number. Three such
restores without `mark-restored` forked the chain.

**Cause.** Inode numbers are allocated in order, so they alone are no identity.

**Fix.** Without a birth time, the origin compares the inode's generation number, which ext4 and XFS choose at random.

**Test.** `generation_tells_files_with_one_inode_number_apart_if_they_have_no_birth_time`.

**Cost.** One `unsafe` call in `storage`, for `FS_IOC_GETVERSION`. A file system that has neither value still relies on `mark-restored`.
