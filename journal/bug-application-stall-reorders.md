# Empty blocks for 30 s reordered a client's transactions

**Found by** an independent test, by a model.

**Symptom.** After two of four applications were paused for 40 s, 6,300 of 35,000 transfers were final after a later nonce.

**Cause.** Each validator dropped the old open batches of a lane, and moved `first_open` past them. Proposers then took the later batches.

**Fix.** A dropped batch leaves a gap that ends the lane, until its source starts it again: [lane-order.md](lane-order.md).

**Test.** `transactions_of_a_client_keep_their_order_after_40_s_of_empty_blocks` in `crates/sim/tests/simulator/order.rs`. Without the fix, up to 7 overtake in each of its seeds.

**Cost.** While blocks stay empty, each source sends its open batches again every 30 s.
