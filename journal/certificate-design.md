# Certificate design

**Problem.** Clients need an early answer that is never retracted, and a later one that a contract can check
against one key. Combining a threshold share costs 5 ms, so one combiner needs 1.7 s a block at 500 validators
and 3.3 s at 1,000, against a block interval of 500 ms.

| Option | Why not |
|---|---|
| Threshold signature alone | Nothing can be shown before the combine, and the signature names no signer. |
| Multisignature alone | The verifier needs all n keys and sums up to f of them, so a contract's cost grows with n. |
| First-round quorum as the preliminary tier | Two views can each prepare a different block at one height, which breaks P1. |
| Sum of the threshold shares, with a bitmap, as the preliminary tier | Any t shares determine all the others, and fewer than t can determine a sum over t signers. The bitmap would prove nothing. |
| One voting round with an 80% quorum | Saves about 100 ms, but tolerates f < n/5 only. |
| Shares released after the preliminary certificate | Enforces the tier order by secrecy, but adds a wide-area round. |
| Succinct proof of signer weight (hinTS) | No dealer, but its authors report up to 500 ms to aggregate 1,000 signers and 17.5 ms to verify. |

**Choice.** Two voting rounds. The commit vote carries a signature by an independent vote key and a threshold
share on the same statement. The first forms the preliminary certificate, the second the full one, so the full
tier costs no further wide-area hop. The tier order is enforced by the verifier, which demands the preliminary
certificate beside the full one. A verifier with the group key alone is safe too: t shares imply t commit votes.

The figures on other systems are their authors', as collected in a survey that was supplied with the project's requirements.
