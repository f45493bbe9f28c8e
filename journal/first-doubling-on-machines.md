# The first doubling on real machines

**Questions,** which one machine of 32 cores cannot answer, since 500 validators saturate it during a ceremony:

1. Does `doubling.toml` take 500 validators to 1,000 within its limits, and if not, which step is slow?
2. Do the lanes work with 1,000 validators, and do they carry 25,000 transactions a second? They have run with at most 120.

The smallest cluster that answers both is the published one: 24 machines of 8 cores.
