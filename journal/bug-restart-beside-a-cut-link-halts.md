# A restart beside a cut link halts exactly t validators (open)

**Found by** an independent test of the core, by a model. 0.3.0 has it too.

**Symptom.** Of four validators one is down, and the link between two others is cut. The three finalize. After one end of that link restarts with an intact disk,
it stays `recovering` until the link or the fourth validator returns.

**Cause.** A witness's survey answer counts only once it has sent its evidence that the log is old, and that takes the direct link. With up to 16 validators
every peer is a witness. In larger networks a start needs direct links only to its shard, and only if the quorum has no other validators.

| Option | Why not |
|---|---|
| Count the answer after a timeout | The unreachable witness may hold the one vote that shows a rollback. A slip that costs a halt today could then fork the chain |
| Relay the evidence unsigned | The relay could remove it |
| Relay it signed | Safe. It takes two new peer messages with budgets in the restart rule, and was not built |

**Test.** `restart_beside_a_cut_link_does_not_halt_exactly_t_validators` is expected to fail.
