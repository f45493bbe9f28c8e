# One peer's duplicate transactions stalled finality

**Found by** an independent review of the code, by a model. At 45 Mbit/s of repeated 4-byte transactions, the recipient's protocol thread was saturated, and 15 of 40 slots got a block.

**Cause.** No account paid for transactions, each of which costs a hash and several table updates. The event loop also handled 64 such messages before it voted again.

**Fix.** A peer pays for each transaction that was held, final, out of range or displaced, or that expired in the pool. Charging duplicates alone was rejected, because new transactions that expire at
once cost the same. So was the account of unneeded messages, whose refusal drops stripes. A batch of network events ends after 5 ms.

**Cost.** A peer beyond its share of 10% of a core has its transactions dropped, and entry validators then repeat them.

**Test.** `transactions_of_a_peer_are_dropped_unread_after_many_useless_ones` in `crates/sim/tests/simulator/work_budget.rs`. `batch_of_costly_events_ends_after_5_ms` in `crates/node/src/driver.rs`.
