# Ready below a final height after a quick restart

**Found by** an independent test of recorded histories, by a model.

**Symptom.** 31 validators were killed just after a preliminary certificate, and started again within a second. After 6 of 20 such restarts one was
`ready` a height below that certificate, and answered 404 for it.

**Cause.** Readiness asked only that the latest blocks have recent slots. A start had become faster than that window, so blocks from before the kill sufficed.

**Fix.** That of [K1](bug-k1-stale-ready-after-clock-correction.md). A validator is ready only with a block that covers a nonce of its present process.
Such a block was built after the start, so every height that was delivered earlier is below it. The same holds for the first unsaved block.

**Tests.** `restarted_validators_are_ready_only_with_every_earlier_height` in `crates/sim/tests/simulator/nonces.rs`. The simulator's checker
also demands this of every `ready` validator in every run.

**Cost.** After a restart of all, a validator is ready only once a new block is prepared and all earlier ones are saved.
