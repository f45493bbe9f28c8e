# After a crash, a transaction that was proved saved was `pending`

Found by an independent test of the clients, by a model. All four validators were killed right after a proof at level saved, and two
restarted. Their saved height was one lower, and `outcome --level saved` printed `pending`. No block was lost, and level full still proved it.

**Cause.** A validator served a saved certificate at once, and its record waited for the next sync, up to one block interval later.

**Fix.** The certificate is delivered only after its record is synced. An idle disk syncs at once. On a busy one the record shares the next
vote's sync, and later certificates wait for it. Readiness follows the delivered height, so a slow disk causes a refusal and no stale `latest`.

**Tried first.** Writing the record at once, without a sync, covered a kill and not a power cut. That write is gone.

**Tests.** `saved_height_survives_a_power_cut_without_a_quorum` in `crates/sim/tests/simulator/outages.rs`, and
`a_saved_certificate_survives_a_kill_before_the_next_block` in `crates/cli/tests/process/recovery.rs`.

**Cost.** Up to four syncs for each block instead of three, and level saved arrives one or two syncs later.
