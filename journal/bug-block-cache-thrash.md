# Slow downloads delayed every other block read

**Found by** an independent test of the HTTP API, by a model. With 400 slow readers of 50 blocks, reading an empty block took 1 to 2 s.

**Cause.** A chunk of an evicted block cost a read, a hash and the serialization of the whole block, in the queue of all block reads.

**Fix.** The first read records parts of 32 KiB with their hashes. A later chunk reads and verifies one part, in a queue of its own. A second queue alone was rejected:
it still leaves a follower of large blocks behind all slow readers. So was refusing new readers, which lets slow clients displace them.

**Cost.** One more SHA-256 pass over a block for its first reader.

**Test.** `readers_of_more_blocks_than_the_cache_holds_read_each_a_few_times` in `crates/api/tests/work.rs`: the earlier code read 72 MB for three blocks of 1 MB.
