# The scrub read the page cache

**Found by** an independent test of storage, by a model. It flipped a bit of one saved block on the block device of each validator in turn, with a whole pass after each.
No pass found it, and after a power cut all four had lost the block.

**Cause.** The scrub's reads are buffered, so each pass filled the cache for the next. Earlier tests wrote their damage through the file system, which also changes the cache.

**Fix.** A pass first evicts every segment and the index, as whole files. Whatever it then finds in the cache was read from the disk after it began.
Direct reads were rejected on paper: they take five requests for each height, at up to 8,192 heights a second.

**Limit.** The eviction does not reach a cache below the page cache, such as that of ZFS, a hypervisor or a file server.

**Test.** `pass_reads_cached_blocks_from_the_device`.

**Cost.** A pass opens each segment once more, and reads the whole history from the disk. Once a day and after each start, the first request for a block does so too.
