# With `http_proxy` set, `dkg` hung and `epoch approve` failed

**Found by** an independent test, by a model. The API listened on a private address, and both commands asked the proxy for it.

**Cause.** The client bypasses a proxy only for loopback addresses. The gateway reached its own node's API in the same way, and `dkg` ignored each failed poll.

**Fix.** All three use `for_local_node`, which uses no proxy. `dkg` logs a poll that has failed for 10 s.

**Tests.** `operator_reaches_its_node_at_a_private_address_past_a_proxy`, which needs a network namespace.

**Cost.** None.
