# No log could be written on a device with 16 KiB sectors

**Found by** an independent test from public bug reports, by a model: `init` failed with `EINVAL`.

**Cause.** Direct writes are aligned to 4 KiB, and such a device refuses them.

**Fix.** After that refusal the segment uses buffered writes, as on a file system without direct I/O. Aligning to the sector instead would need
`statx`, which reports the alignment only since Linux 6.1 and not on every file system.

**Test.** `device_with_sectors_larger_than_a_page_holds_a_log`, with a mock of `pwrite64`.

**Cost.** One failed write for each segment on such a device.
