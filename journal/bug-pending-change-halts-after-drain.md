# A waiting change handed over to a set without a quorum

**Found by** an independent test, by a model. It is the case of [drain-ignores-pending-change](bug-drain-ignores-pending-change.md), found separately.

**Cause.** The same. The test also noted that a joiner's check counts peers that were connected at some time.

**Fix.** The same. The joiner's check stays: a peer that fails after an attestation is a fault of the next set, like one that fails after the handover.

**Tests.** `stalled_change_permits_the_drains_that_leave_its_set_a_quorum`.

**Cost.** As there.
