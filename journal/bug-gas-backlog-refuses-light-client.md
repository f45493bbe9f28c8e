# A backlog of gas refused a light client

**Found by** an independent test, by a model, on real processes.

**Symptom.** Beside one heavy client, a wallet with 0.5% of the capacity got 429 for 82% of its transfers.

**Cause.** Only a client without any pending transaction could use the reserve.

**Fix.** The pool counts each client's transactions and gas. A client may use the reserve while it holds far less than an equal part of the pool, or an equal part of its validator's share of one block.

**Test.** `light_client_with_pending_transactions_is_accepted_beside_a_full_gas_backlog`.
