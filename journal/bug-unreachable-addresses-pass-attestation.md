# A change to unreachable addresses halted the chain at the next outage

**Found by** an independent test, by a model. All four validators were moved to a blocked host. Open connections hid that until the network was cut.

**Cause.** An attestation counts an open connection, and after the handover only the new address was dialled.

**Fix.** A peer's previous address is dialled in turn with the new one, while neither answers. A connection to it logs a warning. A correction by `set-address` has no fallback in its own epoch.

**Rejected on paper.** Testing the new address before the attestation: a validator moves only after the handover. Dialling both at once: the first TCP answer wins, and another validator may now listen at the old address.

**Tests.** `validators_reach_each_other_at_their_previous_addresses_while_the_listed_ones_are_closed`.

**Cost.** While a moved peer does not answer, every second dial goes to its previous address. If that drops packets, a reconnection takes up to half a connect timeout longer, 750 ms by default. A start reads the last 16 epochs, and knows no older address.
