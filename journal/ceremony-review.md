# Review of the key ceremony's cryptography

A model that wrote none of the code read `crates/dkg`, `crates/crypto/src/secret/ceremony` and the node's ceremony thread at 5495b0f.
It is a model's review, and neither a human audit nor a proof. **It found no way for f faulty validators to learn the group secret or a share
that a correct validator uses, or to make a full certificate with fewer than t shares.** It found four ways to stop progress, listed below.

## The argument that was checked

One of the f+1 counted dealers is correct, and no complaint or bisection can exclude it. Call its values r*, A* and B*.

1. Every other counted dealer has proved that it knows its r. So m = s + r hides s as long as r* is secret.
2. A correct validator masks or signs only if its value matched in **each** dealing. A faulty dealer therefore knows its own contribution to
   that value, having encrypted it under a key that is bound to itself. A mask then reveals only S(x) + A*(x), and a signature share only B*(x) in the exponent.
3. A* and B* are independent, apart from r*. So nothing below t old or t' new validators determines r*, in any mix.

A faulty dealer's other commitments may be any function of the correct dealer's, since nobody checks them. That exposes only shares that no correct validator uses,
which the docs state. The argument takes SHA-256 as a random oracle, and f Schnorr proofs as extractable at once. It needs the *gap* Diffie-Hellman
assumption in G2, because a vote key's signatures in G1 let anyone test a candidate for a shared key.

## Points

| Point | What the code does | Verdict |
|---|---|---|
| Proofs of knowledge | The context of both covers the change id and the dealer. The change id covers the chain, the epoch, the sequence number and the roster. The two proofs have different tags | Sound |
| Order of checks | Only `VerifiedDealingKeys` can decrypt or complain, and only `verify_proofs` constructs it | Enforced by the type |
| Fiat-Shamir inputs | The challenge covers the context, every base and image, and the commitments. The nonce covers the secret and the same claim. Scalars must be canonical. No tag is a prefix of another | Sound |
| Subgroups | The constant, the ephemeral key, the receivers' keys and a complaint's shared key are checked, and are not the identity. A commitment is only on the curve, but its receiver compares it with a multiple of the generator, and the sum is checked point by point | Sound |
| Complaints as a decryption oracle | A complaint reveals the receiver's secret times an ephemeral key whose secret the dealer has proved to know. The keystream covers the context, the receiver's key, the shared key and the index, so no copied ciphertext opens | No oracle |
| A complaint about a correct dealer | A damaged temporary file could cause one, and with the mask that would expose a share. Each read is compared with the manifest's hashes first | Prevented |
| Receiving under the vote key | The point of a complaint is one that the dealer could compute. Votes are in G1, and the proof's tag differs from that of signatures | As safe as a key of its own, given the proof of knowledge. It is the only barrier to a Diffie-Hellman oracle for the vote key |
| Reuse | Each attempt draws from the kernel, and nothing secret is stored. Only the feature `testing` accepts a seed, and no node passes one. A manifest of another change fails its proofs | None found |
| Degrees | The dual codeword spans the values at 0 to N, so it also checks the common constant. Its challenge covers exactly the summed manifests, and so their fragments | Sound |
| Masks | They follow the freeze, are checked point by point, and m is checked against the group key. Only blocks with a certificate reach the ceremony, so a validator masks with one sum for each change | Sound |
| Attestations | None is signed before the dealings are fixed, and the set only shrinks afterwards | Sound |
| Encryption keys | The approvers verify their proofs, which are bound to the vote key. The epoch's hash covers them, so an upstream cannot substitute one | Sound |
| Stored shares | Each point has a pad from the vote secret and that point's share key | Sound |
| A new polynomial | Only equal vote keys in equal order at an equal width keep the shares | As required |

## Tests

The test that shares below both thresholds determine nothing is a rank computation over 40 real dealings, from 4 to 7 validators at width 2. It has a positive
control for each threshold. It has one correct dealer, and does not pass through `crates/dkg`, so it would miss a wrong layout there.

I therefore opened the stored shares of real nodes with another library, after five changes: 4 to 7 validators, a refresh, 10 at another width, a new group key,
and 4 again. Every t' shares gave the secret of the group key. No t' - 1 did, nor t' with one point missing, nor the mixes of old and new shares that I tried: 1,730 sets in all.
No file or log held a new share or a group secret in plain form. `crates/dkg/check-mutants.sh` detects all 33 defects.

## Ways to stop progress

None of these breaks P1 to P4. I derived the first three by reading, and did not run them. The [first](key-ceremony.md#the-default-waits-for-all) and the
[third](setup-chain.md#a-second-run) have since been fixed.

- **A denied share can halt full certificates within the fault bound.** From 13 validators on, the default lets f'/4 be absent. One faulty dealer denies them their
  shares, and f' faulty attesters then withhold theirs. The docs give the margin. But the change that would supply the shares needs new blocks, which stop
  8 heights after the last full certificate. Setting `min_attestations` to n' excludes this.
- **A faulty dealer can fail a change anonymously,** by making an absent validator's share key the identity. It can choose that commitment only if more than
  f' of the new set are faulty or absent. The operators then know no dealer to remove.
- **A second `dkg` from new directories, with the same keys, roster and options, has the same change id.** A faulty proposer can then replay the first run's messages.
  Attestations name no dealings, so replayed ones freeze a dealing that denies every share. Replayed dealings can also repeat the first group secret, so after a
  leak of shares use new keys or another `--genesis-time-ms`.
- **An attestation said nothing about the peer network or the application.** Joiners attested through their upstreams. With their peer traffic blocked,
  4 validators grew to 7 on real processes, and finality halted. Both are now conditions of an attestation.

## The first ceremony

I read `dkg` at aaf122a. The public group secret of its setup chain forges only full certificates, and the ceremony reads blocks with a preliminary one. The setup chain's
last blocks are signed with the real shares, but under another chain id. That chain is then deleted, so unlike later shares, `share.key` needs a backup.

Not reviewed: `blst`, timing and memory side channels beyond the choice of constant-time functions, and the forced handover.

## A second review

Another model, which had written none of that code either, read every change of `crates/dkg` and of the ceremony's cryptography since 5495b0f, and the
forced handover with its endorsements. This is again a model's review, and neither a human audit nor a proof. **It found one way to learn a share that a correct validator uses.** That is fixed.

### A checkpoint could select other dealings

The first review rests on "a validator masks with one sum for each change". Pruning later let a node fetch its checkpoint from an archive, which it does not trust.
Signatures cover each approval in it, but not their order, and that order is the order of the dealers. A fragment names its dealer by rank. So an archive that swaps
two approvals makes the victim ignore one dealing, and count a spare one. Attestations name no dealings, so the victim also froze, and published its mask with that other sum.

Let j and k be the only correct dealers that the chain counts. The chain reveals S(x) + Aj(x) + Ak(x) for every x, apart from what faulty dealers know. One false checkpoint
can yield S(x) + Aj(x), and a second S(x) + Ak(x). The three give the victim's share S(x). That takes f faulty validators, a faulty archive, and a victim that fetches its checkpoint twice during one change.
With one fetch, the victim attests to dealings that it has not checked, so a faulty dealer can deny it its share.

Pending approvals had the same effect. They decide whether a forged approval is needed, and the first needed chunk that is not authentic ends the evaluation of a block.

| Fix | Verdict |
|---|---|
| Attestations name the dealings | The set shrinks with each complaint, so all would attest again each time |
| Order the dealers by a hash | It loses the preference for running validators, and leaves the pending approvals |
| **The session id covers the whole state,** at the end of the block that completes the content | Equal ids then imply equal states from there on. A victim lacks t attestations. If f+1 victims share one false state, they run a separate session with its own dealings |

Two tests replay a chain from such checkpoints. I did not run the recovery of a share.

### The other changes

| Change | Verdict |
|---|---|
| The session id in place of the change id | Sound. The dealing's proofs and keystream depend on it, and the participant's cache is keyed by it |
| All n' attestations by default | Sound. With a lower `min_attestations`, the documented limit applies |
| The wait of 32 proposers | It affects no secret: a censored complainant neither masks nor signs. It cannot censor a member of the new set by default. 32 faulty proposers in a row can deny a *leaver* its mask, and faulty validators can then stall that change, but not the chain |
| Connections and the application as conditions of an attestation | They only withhold attestations |
| Signatures in a checkpoint | They cover the chain, the epoch, the sequence number and the change, and their signers are distinct. `exposed_changes` is unsigned, so a node with a fetched checkpoint may list too few |
| Dealings that are read again from blocks | I wrote that, so it is not reviewed. Each read is compared with the manifest, as before |
| A forced last block | Sound under its stated assumptions. A faulty reporter can only name a certified block, and a certified block of a higher view descends from every final one. The close vote in view 0 adds to no other vote |
| Endorsements | They only delay the one vote of a validator, so they cannot affect P1. Faulty validators can still split the votes, which is a known issue |
| A forced handover during or after the masks | **The docs lacked a limit.** The roster of that change can compute its shares of the group secret, although it never took over. It counts as a past epoch |
