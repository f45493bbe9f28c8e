# A resend from a second address was overtaken by its new transactions

**Found by** an independent test, by a model.

**Symptom.** One address submitted 0 to 19, and another 0 to 24. The block had 0, 20, 1, 21 and so on.

**Cause.** The stream to the source served clients in turns, and the resent transactions stayed with their first client.

**Fix.** A stream follows the order of the pool. Admission is fair already.

**Test.** `transactions_keep_their_order_when_a_second_address_resends_them` in `crates/sim/tests/simulator/order.rs`, and a quarter of the seeds of [the campaign's second run](campaign-traffic.md).

**Cost.** A light client waits for what its validator has accepted before, which is one window, or the whole pool after a change of the source. The tests of heavy and light senders pass unchanged.
