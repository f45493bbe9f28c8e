# One byte that is not UTF-8 halted all execution

**Found by** an independent test, by a model.

**Symptom.** An application copied the payload `\xff=1` into an event. Every node refused the response, restarted the application, and repeated that for good.

**Cause.** prost validates each `string` field, and CometBFT's decoder does not.

**Fix.** `abci/response.rs` declares every text of a response as bytes, and converts it lossily. It also tolerates malformed validator and parameter updates, which the node ignores.

**Cost.** No hash covers these fields, so results and formats are unchanged.

**Test.** `invalid_utf8_is_replaced_in_every_text`, `malformed_updates_do_not_fail_a_block`.
