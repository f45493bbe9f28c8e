# After a crash, a transaction that was proved saved was `pending`

Found by an independent test of the clients, by a model. All four validators were killed right after a proof at level saved, and two
restarted. Their saved height was one lower, and `outcome --level saved` printed `pending`. No block was lost, and level full still proved it.

**Cause.** The record of a saved certificate waited in the process's memory for the next sync, up to one block interval after clients had seen it.

**Fix.** The record goes to the log's thread at once, and that writes it at once. A kill then loses it only during that handover, or while
the thread is in a sync. The handover alone changed nothing, because the writer has a buffer of its own.

**Still open.** A power cut before the next sync loses it too, until a quorum is back. Serving the certificate only after its own sync was
not built: it adds a sync to every block, and a slow disk would make a `ready` validator serve a stale `latest` at level saved.

**Tests.** `a_saved_certificate_survives_a_kill_before_the_next_block` in `crates/cli/tests/process/recovery.rs`, and
`saved_certificate_is_written_without_a_sync` in `crates/storage/tests/log/operation.rs`. The open part is
`saved_height_survives_a_power_cut_without_a_quorum` in `crates/sim/tests/simulator/outages.rs`, which is expected to fail.

**Cost.** One more wake-up of the log's thread, and one small write, for each block.
