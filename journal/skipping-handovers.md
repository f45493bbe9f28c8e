# A first proof skips the handovers that keep the group key

**Problem.** A new client downloaded and verified every handover in sequence: [36 changes defeated `submit`](bug-submit-times-out-after-many-epochs.md). The target is 10,000 epochs of 1,000 validators, 300 ms away.

One such handover has 197 KB of JSON, and costs TypeScript about 1 s of CPU, mostly to decode its vote keys. With 8 validators it still costs 50 ms, for the pairings.

| Option | At the target | |
|---|---|---|
| One request after another, as before | 50 minutes of round trips, 2 GB, and 2.7 hours of CPU in TypeScript | Extrapolated |
| Concurrent requests, or a route for ranges | The same bytes and CPU | Not built: the first guess, but round trips are the smallest cost |
| A route for differences, with decoded keys reused | At least the pairings: 8 minutes in TypeScript. Nothing with nodes of 0.5.0 | Not built |
| Skip if the signers are known validators | Fails once one signer is new: without its proof of possession, that key can cancel the others | Not built |
| At level full, verify only the threshold signature | No request, but the other parts of a returned object would be unverified, and other levels need the keys anyway | Not built |
| **Authenticate the needed epoch by the threshold signature of the last block before it** | One request | Chosen |

If that signature fails under the nearest known group key, the client requests 8 evenly spaced epochs between the two, and repeats that in each interval that fails. The same search verifies every handover
for a verifier that requires it, and requests none twice. It needs no new route.

TypeScript, against a mock that delays each response by 300 ms, one run each on a machine with eight times as many runnable threads as cores:

| Epochs | Validators | Mode | Requests for epochs | CPU | Time, with the proof's own request |
|---|---|---|---|---|---|
| 10,000 | 1,000 | Skip | 1 | 1.0 s | 1.7 s |
| 10,000 | 1,000 | Skip, with one new group key | 36 | 3.5 s | 7.8 s |
| 10,000 | 8 | Skip | 1 | 0.09 s | 0.8 s |
| 20 | 1,000 | Every handover | 20 | 19.5 s | 26 s |
| 100 | 8 | Every handover | 100 | 5.0 s | 14 s |

That table is of the first rule, which skipped from the genesis at once. The next section has the cost of the present one.

## A dealer that has kept the secret

**Problem.** The first rule let such a dealer forge any proof, also after `--new-group-key`: it showed a new client epoch 9 or higher, and hid the real handovers. Release 0.5.0 assumed that a dealer erases the secret, but
also said that it deceives only "a verifier that has only the group key", and that a new group key ends that trust. A review, by a model, called that a weakened default. A client that had seen the new key
was deceived too, by a forged epoch in the gap below it.

The dealer has no vote key. The forger chooses what to show, so only the weakest path that a client accepts counts.

| Rule | Verdict |
|---|---|
| **The first eight handovers are verified in sequence before any skip** | Built. No endpoint can hide a new key among them, nor invent them on a younger chain. They share the round trip of the distant epoch |
| **The genesis's key authenticates no skip once a known epoch has another** | Built. An older epoch under that key then costs every handover before it, as with 0.5.0. Later keys come from ceremonies, so they keep their skips |
| The genesis's key never authenticates a skip | Complete. But a chain from `dkg` has no reason to replace its key, and would cost 10,000 handovers |
| The same, unless the genesis says that a ceremony made it | The chain id covers no such field, so an endpoint could add it, and a dealer writes the genesis anyway. It would take the validators' signatures in a new format, which no existing chain has. Not built, and the next step if dealers are ever used in production |
| Verify random handovers | A forgery needs only one invalid handover among all, since the dealer holds the vote keys of every later epoch |
| Skip while f+1 known validators sign, as Tendermint's light client does | One new key can cancel the others in the aggregate, so each needs its proof of possession: up to 10,000 pairings at the target, and a new route |
| More than eight in sequence | Each eight more cost a round trip and 1.6 MB at the target, and only move the limit |

**Why no rule closes the rest.** Take a chain whose first eight handovers keep the key. An honest endpoint of a chain from `dkg`, and a dealer that forks its chain at a handover which the client does not read, send
responses that differ in nothing that the client can check: the genesis does not tell them apart, and the dealer can produce every signature but those of real vote keys. So a client either reads each handover that brings a new
signer, or trusts the genesis's key from some epoch on. `require_every_handover` chooses the first, and the commands and the bridge now have it as `--require-every-handover`. The manual tells operators to replace a dealer's key in the first change.

**Cost.** Nine requests in place of one, and 1.6 MB more with 1,000 validators. TypeScript now reuses decoded vote keys across epochs. Its CPU time for a first proof in epoch 10,000, in three runs on a machine with twelve times as many runnable threads as cores:

| Validators, the same in each epoch | A proof in epoch 0 | Nine handovers and the proof |
|---|---|---|
| 8 | 0.07 to 0.08 s | 0.62 to 0.64 s |
| 1,000 | 1.5 to 1.9 s | 2.9 to 3.2 s |

**Tests.** `a_dealer_cannot_hide_a_new_group_key_among_the_first_eight_handovers` and its neighbours in `crates/client/tests/client/epochs.rs`, `commands_that_require_every_handover_skip_none`, and `many-epochs.test.ts`.
`a_dealer_cannot_hide_a_new_group_key_after_epoch_8_from_a_new_client` is expected to fail.

## Other costs

Above epoch 8 a skipping verifier ignores the preliminary certificate of a handover even if it knows the previous epoch. A forger could skip instead, and an exported set of proofs would otherwise verify in one order only.
Release 0.5.0 cannot verify such a set, unless `load_epochs` has completed it.

A chain that replaces its group key at every change still costs every handover, eight at a time.
