# On Btrfs, a power cut turned intact logs into copies

**Found by** an independent test of the operator's tools, by a model, with Linux 5.10 in a virtual machine. After a cut, up to three of four logs showed `copy`, and finality halted.

**Cause.** The birth time decided whether a segment was in its original file. Older kernels omit it from the fsync log of Btrfs, so the replay overwrites it.

**Fix.** On Btrfs the origin is the subvolume's UUID with the inode and generation numbers. Headers with the earlier kind of origin are compared as before.

| Rejected | Why |
|---|---|
| A birth time of 0 counts as unknown | The replay also leaves other values |
| The generation number alone | It is a small transaction number, which a copy on a new file system repeats |
| The generation number with `f_fsid` | The kernel derives that value. It was stable across two loop devices on Linux 7.3, but a patch of February 2026 on linux-btrfs, "derive f_fsid from on-disk fsuuid and dev_t", proposes to add the device number. A reboot could then make every log a copy |

**Test.** `generation_and_subvolume_decide_on_btrfs_and_the_birth_time_does_not` checks only the comparison, since the fault needs an old kernel. In a virtual machine with Debian's
5.10.0-32, the mounted device was copied after nine sequences of starts and votes, and the storage crate opened that image. Without the fix 3 of 9 logs were copies, and with it none.
Linux 6.1.176 keeps the birth time. On loop devices with Linux 7.3, a reflink, a subvolume snapshot and a copy with equal inode and generation numbers
on another file system were copies. A rename, `chown` and a replay on another device kept the origin.

**Cost.** A second `unsafe` call in `storage`, and a kind of origin that earlier development builds cannot read. A subvolume without a UUID, or a kernel before 4.18, still uses the
birth time, and may need `mark-current` after a power cut.
