# Pruning and state sync

**Problem.** A node may delete old blocks, but a validator derives its share from a ceremony's blocks, and evaluates changes from a
checkpoint that summarizes its whole epoch. A node that starts in the middle needs both, from endpoints that it does not trust.
The options were compared on paper.

| The checkpoint of a node without the old blocks | Result |
|---|---|
| Replay the epoch from an archive | Right, but an epoch can last years |
| A running hash of the system data in each block | It proves completeness, but is a new validity rule, and the freeze also counts the proposers of blocks without system data |
| **Keep each approval's signature in the checkpoint** | A liar can omit or reorder approvals, but cannot start a change that t operators have not signed. The victim's attestation then matches nobody's |

| The ceremony of the present shares | Result |
|---|---|
| Never prune above it | Nothing is pruned between two changes |
| Every node writes a transcript during the ceremony | It doubles hundreds of MB of writes at the busiest time, also where nothing is pruned |
| **A node that prunes copies header, metadata and system data first** | The certified last header authenticates the copies backwards, so any node can supply them |

**No backfill.** The first design stored one recent block, and let the node repair the earlier ones as damaged. Peers prune the oldest
of those at the chain's rate, so a range could become irreparable, which stops store votes for good. `sync-state` now copies forward from
the oldest needed block, and leaves no damage. The same race remains for its first request, so nodes keep an eighth more than `retain_blocks`.

**An archive's saved height is not enough.** It does not fall when a block is damaged. The status therefore has `archived_height`.

**Tests.** The index of transactions needs three minutes of blocks, which is too long for a test. So the bound is computed from slot times,
and the tests restart their nodes with clocks ten minutes later.

**Open.** A validator whose copy of the ceremony is damaged keeps casting store votes until the daily check has replaced it.
Nothing here is measured under load.
