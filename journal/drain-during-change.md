# A drain while a change waits

A change can wait for days, and then hand over to a set whose attesters have been stopped meanwhile. Two tests showed a halt after two drains with exit status 0.
Maintenance must stay possible during that wait: the node that a change waits for is often the one that needs it.

| Option | Verdict |
|---|---|
| Fail every drain of an attester | Safe, but a stalled change blocks all maintenance of all other validators, and only t approvals can replace it |
| A message that withdraws an attestation | A node of 0.5.0 stops decoding a block at an unknown chunk, so the ceremonies of old and new nodes would diverge. It needs a new protocol version |
| Proposers postpone the last block while they see no quorum of the next set | A drained validator is still connected, proposers of 0.5.0 would not wait, and a ready change cannot be replaced |
| The trial counts the attesters that run | Chosen |

The invariant is that t' attesters are not drained. A change ends only with `min_attestations` attestations, a silent validator sends none, and the trial that began last sees every other drained attester as absent.
So `max(min_attestations, attesters) - absent attesters >= t'` suffices. With 7 validators that change to 6, the scripts now get one drain and one refusal, and 60 blocks in 30 s after the handover.

A simpler rule would have had three holes, all found on paper:

- **The signers of the trial's proofs are not all running.** If two validators begin together, the first proof that each sees has the other's last vote. Only the second half of a trial counts, with the surveys whose nonce is younger than the trial.
- **The ceremony runs on another thread,** and can be behind. While it is below the middle of the trial, every member counts as an attester. A restarted process refuses the command until it has replayed its blocks.
- **A joiner can stop after its attestation** without any drain. Validators count the joiners that do not answer a ping within 5 s and a round trip. The first version took an open connection, and an independent test by a model then halted the next epoch with a frozen joiner: `drain_counts_a_frozen_joiner_as_absent`.
  Each member of the next set now sends up to 20 pings a second during a change. Release 0.5.0 answers them. Above 41 members they dial only a sample, [except during a drain](bug-drain-assumes-unsampled-joiners.md).

A joiner can run no trial, so its drain fails once it has attested. An attestation that a faulty forwarder holds back for longer than a trial is not counted. That validator could also halt the next set by falling silent.
