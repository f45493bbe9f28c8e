# The cost of pairings and point operations

Every validator verifies two or three aggregates per block, and the checking and merging of shares had to cost at most half of
what Commonware's library needs. The first version, on `blst` alone, reached ratios of 0.35 to 0.65 at width 1 and 0.44 to 0.56 at
width 4. The guess that kept coefficients and a better search would be enough was wrong: both sides pay the same 45 µs per point
for decompression and the subgroup check, and Commonware is much faster in batches of 16 to 64 points than in one batch.

What remained was 381-bit multiplication on 64-bit multipliers. AVX-512 IFMA multiplies eight 52-bit limbs at once: about 270
instructions for eight Montgomery products. `crates/crypto/src/bls_scheme/ifma` uses it in two ways. Point operations put one point in each
lane. A pairing has no eight independent inputs, so the six Fp2 coefficients of one Fp12 value take a lane each.

## The gain of each change

Thread CPU time, the fastest of 150 alternating calls, on a loaded 32-core AMD EPYC virtual machine.

| Change | Before (µs) | After (µs) |
|---|---|---|
| Cache of hashed statements, per use after the first | 52 | a lookup |
| Key sum of 686 signers in runs, from prefix sums instead of batched additions | 446 | 22 |
| Pairing check with precomputed lines for the generator | 642 | 584 |
| The same with precomputed lines for the group key too | 584 | 526 |
| IFMA: Miller loop of two pairs and final exponentiation | 526 | 219 |
| IFMA: decompress 64 points | 699 | 255 |
| IFMA: subgroup check of 64 points | 2,208 | 484 |
| IFMA: fold 16 shares of width 4, each apart | 1,593 | 320 |
| IFMA: multi-scalar multiplication of 224 points (Straus in lanes, against Pippenger) | 3,610 | 1,550 |

From the benchmark example: an aggregate and a threshold signature take 0.50 ms together and 0.61 ms apart. The ratio to Commonware
became 0.15 to 0.19 at width 1, and 0.10 to 0.24 at width 4.

Against the roofline: a subgroup check of eight points is about 280,000 multiply-add instructions, and takes 60 µs. At two
instructions per cycle and an assumed 3.5 GHz the limit is 40 µs.

## What did not work, and what it cost

- **A shorter reduction.** The profile showed the Montgomery reduction as a separate function with a long dependency chain. Inlining
  it and computing the carry early gained nothing measurable (a verification cost 2.1 and 2.3 vote signatures before, 2.2 and 2.4
  after), so it was reverted. An idle machine might show a gain.
- **Signing a share in lanes** gains little at width 4, as half of the lanes are empty and `blst` uses the endomorphism: 0.27 to 0.34 ms
  against 0.32 to 0.42 ms. It was removed later (`secrets.md`).
- **Processors without IFMA miss the target**, at ratios of 0.48 to 0.70. They lost a little, too: the first version folded a whole
  group with one Pippenger call (709 µs) and each share apart (1,593 µs) only when it had to split the group. Lanes give the separate
  folds for less than either, so that second path was removed. Commit 60b340d has it.
- **Lagrange coefficients** cost two multiplications per point and run of contributors. That is negligible for consecutive
  contributors, but 2.2 ms of a merger's 3.8 ms for a random set. A coordinator should prefer consecutive validators.

## The serial cost stays on plain `blst`

`individual`, `serial` and `calibrate` use none of this. They stand for a heavier scheme with no such discounts, and their cost is
calibrated to 5 ms either way: a faster pairing there would only widen the share. The scalar multiplication of the serial cost is
paid in the merge, point by point, so no work is discarded.

The first calibration timed whole shares, and under load it returned a width of 6 at 7.3 ms, after width 5 had measured below 4.5 ms.
It now takes the fastest of 300 single points. Busy sibling threads still move the result between 0.74 and 0.98 ms per point.

## Costs on a busy machine, while signing and the verifiers still used the vector arithmetic

Thread CPU time with 1,000 validators and width 4, on a 32-core AMD EPYC virtual machine that was busy with other work. Each
cell has the fastest of 301 calls and the median, in milliseconds.

```console
cargo run --release -p tiercert-crypto --example benchmark -- primitives search groups order
```

| Operation | With IFMA | `blst` alone |
|---|---|---|
| Sign a vote, hashing included (the same code in both) | 0.19 / 0.20 | 0.13 / 0.14 |
| Sign a share, hashing included | 0.32 / 0.35 | 0.32 / 0.37 |
| Verify a threshold signature | 0.26 / 0.57 | 0.62 / 0.68 |
| Verify an aggregate of 980 signers | 0.35 / 0.69 | 0.75 / 0.80 |
| Verify an aggregate of 667 random signers | 0.52 / 1.06 | 0.86 / 0.94 |
| Verify a finality object at level saved (the first call takes 30 to 40 ms) | 0.70 / 0.80 | 1.16 / 1.31 |
| Check 16 valid shares | 1.4 / 2.6 | 5.2 / 6.9 |
| Merge 56 shares of 667 consecutive contributors | 1.7 / 3.0 | 3.5 / 4.3 |
| Merge 56 shares of 667 random contributors | 3.8 / 7.4 | 5.4 / 6.5 |

| Milliseconds per share, groups of 16, with IFMA | 0% invalid | 2% | 10% | 30% | 100% |
|---|---|---|---|---|---|
| `batch` | 0.11 | 0.12 | 0.20 | 0.33 | 0.40 |
| `naive_retry` | 0.12 | 0.38 | 2.57 | 5.10 | 4.61 |
| `individual` | 4.06 | 3.74 | 4.13 | 4.49 | 4.08 |

Dealing for 2,000 validators takes 0.2 to 0.6 s on all cores.

### Against Commonware

`cargo run --release` in `comparison/` checks and merges 1,000 shares of which 2% are forged, from compressed points to a
verified signature, on one thread. Commonware 2026.10.0 gets the same number of points, roots of unity, precomputed share keys
and, in each run, the best of seven batch sizes. The table has the range of five alternating runs.

| Width | tiercert | Commonware | Ratio |
|---|---|---|---|
| 1, with IFMA | 62 to 89 ms | 375 to 482 ms | 0.15 to 0.19 |
| 4, with IFMA | 127 to 222 ms | 930 to 1,318 ms | 0.10 to 0.24 |
| 1, `blst` alone | 196 to 273 ms | 380 to 440 ms | 0.49 to 0.62 |
| 4, `blst` alone | 480 to 613 ms | 874 to 1,002 ms | 0.48 to 0.70 |
