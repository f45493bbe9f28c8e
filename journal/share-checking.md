# Checking shares: when, and how to search

With 2% invalid shares, 28% of the groups of 16 fail their batch check, and a merge of 667 unchecked shares fails all but once in
700,000 times. So the failure path is the normal path.

All figures are thread CPU time with 1,000 validators, from `examples/benchmark.rs` in `crates/crypto` (sections `order`, `search`
and `groups`). The methods ran alternately, five times, and every result was asserted; the tables have medians. The machine was
heavily loaded (load average 250 to 350 on 32 cores), and cells that do the same work differ by up to 45%. These are
single-process measurements of the cryptography, not cluster runs.

## Check first, or merge first

*Merge first* decompresses t shares, merges them in 12 parts and verifies the result. On failure it checks each partial sum against
the share keys, checks the shares of the failed parts, and merges again. Both sides check only as many shares as they need.

| ms per certificate, width 4 | 0% | 2% | 10% | 30% |
|---|---|---|---|---|
| Check first | 93 | 107 | 227 | 450 |
| Merge first | 48 | 290 | 408 | 655 |
| Check first, before the vector arithmetic (three runs) | 253 | 311 | 490 | 939 |
| Merge first, before the vector arithmetic (three runs) | 86 | 417 | 682 | 1,133 |

Merge first halves the cost of a clean run, and loses from the first invalid share on: checking the partial sums is a G2
multi-scalar multiplication of 13 ms per part, and a new contributor set changes every Lagrange coefficient, so the whole merge is
repeated. In a cluster it would also put a second round between coordinator and mergers on the critical path, whereas the checks
overlap with the preliminary certificate. One faulty validator could force that at every height. **We check first.**

## The search

The *residual* of a range is the quotient of its two pairings, and residuals multiply. All four methods remain in `SearchMethod`.

- **Bisection** checks the left half and, if that fails, the right half too.
- **Division** gets the right half's residual by dividing. It never needs more checks than there are items.
- **Exponent** (Law and Matt) adds a check with weights 1, 2, 3... If only item k is invalid, that residual is the k-th power of the
  first. Otherwise the range is halved, and both residuals of the right half follow by division.
- **One by one** folds each share's points, and checks each share alone.

| ms per share, groups of 16 | Exponent | Division | Bisection | One by one | `batch` | `naive_retry` | `individual` |
|---|---|---|---|---|---|---|---|
| Width 4, 0% | 0.120 | 0.112 | 0.115 | 0.466 | 0.114 | 0.119 | 4.06 |
| 2% | 0.123 | 0.132 | 0.158 | 0.393 | 0.117 | 0.376 | 3.74 |
| 10% | 0.210 | 0.214 | 0.267 | 0.409 | 0.200 | 2.573 | 4.13 |
| 30% | 0.315 | 0.323 | 0.454 | 0.444 | 0.333 | 5.097 | 4.49 |
| 100% | 0.623 | 0.426 | 0.808 | 0.449 | 0.402 | 4.607 | 4.08 |
| Width 1, `blst` alone, 0% | 0.206 | 0.205 | 0.208 | 0.931 | 0.216 | 0.204 | 1.04 |
| 2% | 0.204 | 0.217 | 0.229 | 0.737 | 0.178 | 0.422 | 0.95 |
| 10% | 0.386 | 0.478 | 0.616 | 0.929 | 0.355 | 1.735 | 1.07 |
| 30% | 0.677 | 0.724 | 1.245 | 1.009 | 0.761 | 2.745 | 0.96 |
| 100% | 1.227 | 0.979 | 1.757 | 0.857 | 0.862 | 2.804 | 1.09 |

No method wins everywhere, and in the hardest case (width 1, no vector instructions, all invalid) Exponent costs more than
`individual`. So `batch` keeps a moving average of the invalid fraction over 64 shares: Exponent below 20%, Division below 40%, one
by one above. The bound "never more than `individual`" therefore holds once the average has followed, after about two groups; at
width 1 without vector instructions the first such groups can cost more.

At 2%, `batch` cost 0.96 to 1.16 times a clean run at width 4, in groups of 4, 16 and 32. At width 1 it was 1.03, 1.23 and 1.49:
large groups of narrow shares are at the limit of 1.5, because a group's clean cost has become small beside one more pairing.

## Votes

Votes carry no coefficients, which saves a scalar multiplication each, and errors that cancel leave a valid aggregate. But then two
colluding validators at indices 2 and 6 can send the same error, and the exponent method points at the honest index 4. A located
vote is therefore confirmed with a check of its own. Removing that confirmation fails `crafted_errors_never_get_a_valid_part_listed`.

| ms per aggregate of 32 votes | Exponent | Division | Bisection | One by one |
|---|---|---|---|---|
| 0% | 1.09 | 1.08 | 1.06 | 15.8 |
| 2% | 1.76 | 1.84 | 2.73 | 15.4 |
| 10% | 4.35 | 4.29 | 6.57 | 12.0 |
| 30% | 11.9 | 9.97 | 16.4 | 13.6 |
| 2%, `blst` alone | 3.07 | 4.08 | 5.08 | 30.3 |

Exponent stays the default, for the expected 2%. Its gain over Division is 25% with `blst` alone, and within the noise with vector
instructions.

## Considered and not built

- **A batched subgroup check.** The cofactor is divisible by 3, so a random combination misses a bad point once in three tries, and
  128 bits need 81 combinations with a check each. A group of 16 shares has only 64 points.
- **Locating two errors with a third, quadratic weighting.** By count it saves about 0.2 pairings per aggregate at 2%.
