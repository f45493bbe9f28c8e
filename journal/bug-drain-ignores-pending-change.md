# Two confirmed drains halted the chain when a waiting change completed

**Found by** an independent test, by a model. Seven validators changed to six, with t = 5 in both sets. The change waited for a joiner, two validators that had attested were drained and stopped, and the next epoch began with four.

**Cause.** A trial judged only the present set, and an attestation never expires.

**Fix.** The trial of an attester also requires that t' attesters of the next set run. A follower that has attested fails its drain, and a drained node sends no attestation. See [drain-during-change](drain-during-change.md).

**Two faults of the first fix,** from another independent test by a model. A restarted joiner whose replay had failed at a damaged block was allowed to drain, on the wrong guess that it would get no share anyway. It repaired the block within seconds.
A node with keys now needs a recent evaluated block, so one that cannot catch up cannot drain. And a drained joiner counted the attestation that it had discarded, and failed a repeated drain. Only a chunk that was taken for sending counts now.

**Tests.** `drain_changes.rs` in the simulator, and `joiner_drains_only_before_its_attestation_and_then_does_not_attest`.

**Cost.** While a change waits, the attesters can drain only as far as the next set allows: one in place of two in this case. A joiner that has attested cannot drain. No format changes.
