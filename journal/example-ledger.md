# The example ledger

It must execute 25,000 transfers a second on 8 cores with a million accounts, and be short enough to copy.

## Decisions

These were made by reasoning, and the alternatives were not built.

- **An immutable sparse Merkle tree.** A dense tree in the order of creation is smaller, but cannot prove that an account is unused, so a node could deny a
  balance. Fixed buckets can, but a sender can grind keys into one bucket. Sharing nodes also gives queries and snapshots a state without a lock.
- **The disk has snapshots and each block's changes, not a table of accounts.** A block changes about 19,000 scattered accounts: one record of 0.9 MB,
  against most pages of a B-tree.
- **A failed transfer uses up its nonce.** Otherwise a proved overdraft could be resubmitted by anyone, and succeed after the next deposit.
- **Batch verification with the cofactor.** The first version assumed that batches must accept keys of small order, and verified singly. That was wrong: the key can be
  refused beforehand. Only the equation must be the same alone and in a batch, which `ed25519_dalek::verify_batch` does not ensure.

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

## On an idle machine

All four speed goals had been missed at load averages of 65 to 280. On an idle AMD EPYC with 32 cores, the same code met three of them. These are three alternating
runs of `DURATION_S=20 scenarios/measure-applications`. The second column also has the unrelated changes of the data path between the two commits.

| | Goal | Single verification | Batches of 64, and parallel lookups |
|---|---|---|---|
| Added to the full p99, ms | 10 | -1, -6, 2 | -1, 3, 7 |
| Entry node, transfers a second | 25,000 | 36,300, 37,900, 30,100 | 52,100, 44,900, 44,500 |
| The ledger's CPU time for a checked transfer, µs | | 92, 90, 99 | 60, 65, 65 |
| Catch-up, times the chain's rate | 50 | 32, 31, 30 | 44, 49, 49 |
| 50,000 subscribers, p99 in ms, one run | 150 | 131 | 141 |

Signatures took three quarters of the ledger's samples, about 75 µs each, and take about 36 in batches. That is the whole gain in CPU time. The lookups, about 5 µs in each
of check, recheck and execution, only left the serial path, and their part of the gain in the rate was not measured separately.

Smaller tasks (batches of 32, 48 lookups and 100 changes of the tree, all within one entry into the thread pool) then raised the catch-up on one chain from 52, 53,
48, 45, 44 and 48 to 57, 53, 56, 55, 50 and 51, in alternating pairs. One run of that version had a full p99 of 302 ms, and 61,400 transfers a second on an entry node.

- **Entry node.** 8 cores at 65 + 4 µs allow 116,000 a second. Checks reach 40% of that, because each batch of 512 is a round trip with serial work at both ends.
- **Catch-up.** A block of 500 costs about 38 ms of CPU time on a busy Xeon, so 8 such cores allow 105 times the rate. About 3 ms of each block are serial, and ABCI lets no block overlap
  the next. The two syncs take 0.6 ms, so skipping that of certified results would gain little there, and was not built.
- **Subscribers.** One thread writes 5,000 events in about 125 ms. The profile is flat, with no function above 7%, so more HTTP threads are the remedy.
