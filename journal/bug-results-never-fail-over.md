# Senders failed over for a proof, but not for its result

**Found by** an independent test of an earlier fix, by a model. Its script is `results-never-fail-over`.

**Symptom.** After the loss of a region, all 71 transactions had a proof, but 17 results timed out, and the report blamed the cluster.

**Cause.** The wait for a result, and the query for an account's nonce, used only the nodes of the sender's region.

**Fix.** Both go through the entries of a submission. The wait starts at the entry that served the proof, and pays the link's delay. While a result is pending, the sender
asks for `latest` once a second, and moves on under the rule of a submission: every node is down or catching up.

One client with the nodes of all regions was rejected on paper: its hedged requests would reach remote nodes without their delay, and could win.

**Tests.** Only the script. The failover needs processes, so no recorded history shows it.
