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

**Cost.** A client now trusts the genesis's group key as the contract does, and as a compact genesis always did. Within the assumptions nothing changes: that signature takes t shares. Beyond them, a dealer
that kept the secret can forge a distant handover, also after `--new-group-key`, which before needed t vote keys of one epoch. No genesis records whether a dealer made it, so the client cannot choose by itself.
`require_every_handover` restores the old rule. Nodes and `sync-state` use it. The other commands have no such option.

Above epoch 8 a skipping verifier ignores the preliminary certificate of a handover even if it knows the previous epoch. A forger could skip instead, and an exported set of proofs would otherwise verify in one order only.
Release 0.5.0 cannot verify such a set, unless `load_epochs` has completed it.

A chain that replaces its group key at every change still costs every handover, eight at a time.
