# The cost of pairings and point operations

Every validator verifies two or three aggregates per block, and the checking and merging of shares had to cost at most half of
what Commonware's library needs. The first version, on `blst` alone, reached ratios of 0.35 to 0.65 at width 1 and 0.44 to 0.56 at
width 4. The guess that kept coefficients and a better search would be enough was wrong: both sides pay the same 45 µs per point
for decompression and the subgroup check, and Commonware is much faster in batches of 16 to 64 points than in one batch.

What remained was 381-bit multiplication on 64-bit multipliers. AVX-512 IFMA multiplies eight 52-bit limbs at once: about 270
instructions for eight Montgomery products. `crates/crypto/src/ifma` uses it in two ways. Point operations put one point in each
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
  against 0.32 to 0.42 ms. It stays because its cost is the same up to width 8.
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
