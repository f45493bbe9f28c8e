# Moving a validator rearranged the shards

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** While some operators had applied `set-address` and others had not, correct validators blamed each other. With f stopped for their restart, no
transaction got a proof for 45 s.

**Cause.** Shards, check groups, cells and the order of roles follow the host part of the addresses. One changed host rearranged a whole region, and a vote
from outside the recipient's own shard counted as invalid.

**Fix.** `set-address` records the host that the validator leaves as `initial_host` in the genesis, and the topology follows that. So it is the same before,
during and after a move. The hello carries a digest of which validators share an initial host, so an address that is edited by hand is logged and exported like other
`parameters`. A message that only contradicts the recipient's shards is dropped without blame.

**Rejected.** Shards by index alone would not suffice, since the roles are spread over hosts too. Deriving those from indices as well would give up merging
on different hosts, and sending a block once to each crowded host.

**Tests.** `failover::address_change_with_f_validators_stopped_blames_nobody_and_keeps_finality`, `failover::address_that_is_edited_by_hand_blames_nobody`,
`address::a_moved_validator_keeps_its_initial_host`
and `diagnosis::other_initial_hosts_are_logged_and_a_moved_validator_is_not`.

**Cost.** A moved validator stays in the shard and cell of its initial host, until all operators remove the field together. The hello has 8 more bytes.
