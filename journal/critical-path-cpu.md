# CPU time on the critical path

With 42 validators on 8 cores, all do the same work at the same moment, so 0.1 ms of each validator's work delays a phase by about
0.5 ms. A merge runs on few validators, so it counts once. A profile of one host had the scalar multiplications of `blst` first
(signing, hashing, decoding), the vector pairing second and SHA-256 third. Signing stays with `blst`, which left the rest.

All figures are from a busy 32-core AMD EPYC virtual machine, so only the ratios count. None is a cluster result.

## Blocks

Wall time, the fastest of 501 calls, with 250-byte transactions: `cargo run --release -p tiercert-types --example block_costs`.

| Operation | `sha2` with SHA instructions | 16 lanes of AVX-512 |
|---|---|---|
| Seal or decode 500 transactions | 0.29 ms | 0.13 ms |
| Seal or decode 5,000 transactions | 2.7 ms | 1.4 ms |

Ids and the nodes of one Merkle level are independent messages. A group whose lengths differ so much that over half of the lanes would
idle goes to `sha2`, so long payloads among short ones cost no more than before. The lanes are in a crate of their own, so that `types`
still forbids `unsafe`.

## Pairings and merges

Thread CPU time in µs, the fastest of 301 calls and the median. One build per column ran at the same time on one core, so that all saw
the same load. There were 1,000 validators of width 6, and each merge had the first 56 of 667 contributors. "In runs" omits every 30th
validator, which resembles a cluster, where a shard has consecutive indices.

| Operation | Before | Squarings and Lagrange steps | Buckets | No clearing |
|---|---|---|---|---|
| Verify a group signature | 366 / 495 | 341 / 462 | 339 / 487 | 336 / 453 |
| Verify 667 signers in runs | 458 / 648 | 418 / 624 | 412 / 605 | 405 / 591 |
| Merge, contributors in runs | 3,892 / 4,952 | 3,284 / 4,188 | 2,245 / 3,051 | 2,256 / 3,063 |
| Merge, random contributors | 7,291 / 10,745 | 4,169 / 5,478 | 3,233 / 4,371 | 3,279 / 4,359 |

- **Squarings.** The square in the Miller loop needs four lane-wise Fp2 products instead of six. The cyclotomic square needs three
  lane-wise Fp products instead of six.
- **Lagrange steps.** The coefficients of neighbouring abscissas differ by a quotient of 13-bit integers, of which twelve fit in three
  machine words. The merges of `individual` and `serial` gain this too, as coefficients are no part of the serial cost. They still pay one
  plain scalar multiplication per point.
- **Buckets.** From 128 points on, each lane takes one window of Pippenger's method. That limit comes from counting additions. A lane's
  eight limbs fill one vector, so a transposition replaces gathers and scatters.
- **No clearing.** A `memset` of the products fell from 4.9% to 1.6% of the profile of a verification. An earlier pair of runs showed a
  gain of 10%, and the table shows 1% to 7%, so the profile is the better estimate.

## Considered and not built

The gains in this table are estimates from operation counts.

| Option | Gain | Why not |
|---|---|---|
| The lines of a vote key in lanes | 30 µs per verification | More unaudited arithmetic for 7% |
| The subgroup check of one point across lanes | 10 µs per verification | The same |
| Key sums in lanes | 0.1 ms for random signers | Signers come in runs, which prefix sums already cover |
| The endomorphism in the merge | 20% of a merge | It holds only in the subgroup, and a merger does not check mirrored points again |
| Another hasher for transaction ids | Below 44 µs per block, the measured cost of `insert_block` | SipHash is safe against chosen ids without further argument |

Statements were already hashed to the curve once. The log and the client's verification are unchanged.
