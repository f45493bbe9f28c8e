# A region that was cut off for over 30 s reordered its transactions

**Found by** an independent test, by a model.

**Symptom.** After a cut of 35 s, the newest accepted transactions became final before about 1,000 earlier ones of their client.

**Cause.** The source dropped its old open batches, and published the rest of the same streams.

**Fix.** A source takes the entries of overdue batches back, and starts its lane again with them: [lane-order.md](lane-order.md).

**Test.** `transactions_of_a_client_keep_their_order_after_their_region_was_cut_off` in `crates/sim/tests/simulator/order.rs`. The script kept the order of 80,100 transactions through four cuts.

**Cost.** Up to three blocks of batches are sent again after such an outage.
