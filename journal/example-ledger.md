# The example ledger

It must execute 25,000 transfers a second on 8 cores with a million accounts, and be short enough to copy.

## Decisions

These were made by reasoning, and the alternatives were not built.

- **An immutable sparse Merkle tree.** A dense tree in the order of creation is smaller, but cannot prove that an account is unused, so a node could deny a
  balance. Fixed buckets can, but a sender can grind keys into one bucket. Sharing nodes also gives queries and snapshots a state without a lock.
- **The disk has snapshots and each block's changes, not a table of accounts.** A block changes about 19,000 scattered accounts: one record of 0.9 MB,
  against most pages of a B-tree.
- **A failed transfer uses up its nonce.** Otherwise a proved overdraft could be resubmitted by anyone, and succeed after the next deposit.
- **Strict single verification, no batches.** Batch verification needs rules that accept keys of small order, for which anyone can sign.

## Measurements

Blocks of 12,500 on 8 cores of a machine with other load, so the CPU times are more reliable than the rates. Without checks the first version already
executed 47,200 transfers a second, at 94 µs each, most of it in the signature. With a load average of 60 to 150 on 32 cores it was 30,000.

When one node also checks every transfer:

| Version | Batches of 8 | CPU of the ledger | Batches of 256 | CPU of the ledger |
|---|---|---|---|---|
| Every batch in the thread pool (one run) | 8,800/s | 301 µs | 18,100/s | 184 µs |
| Small batches on their connection's thread (one run) | 9,900/s | 176 µs | 13,800/s | 171 µs |
| And a cache of verified signatures (three runs) | 9,800 to 10,600/s | 103 to 113 µs | 22,700 to 38,000/s | 101 to 110 µs |

Spreading 8 signatures over the pool was a wrong guess: it raised no rate, and cost 125 µs more. With the default of 8 pending checks one entry node is
bound by one core's signature checks, so 25,000 a second need at least three entry nodes, or larger batches.
