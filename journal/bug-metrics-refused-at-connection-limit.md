# A validator at its connection limit was reported as down

**Found by** an independent test of monitoring, by a model.

**Symptom.** 900 streams filled 888 connections. Prometheus's idle connection was evicted, and each later scrape got 429. The critical `TiercertValidatorDown`
fired for a ready validator, and the two warnings for this case could not.

**Cause.** Only `/health/live` was answered above the limits on connections and requests.

**Fix.** So is `/metrics`, up to 16 at a time until their responses are written. That is half of the connections that are accepted above the limit, so scrapes that wait for
a blocked protocol thread cannot keep `/health/live` out. `/health/ready` still answers 429, since a load balancer should send no more clients.

**Cost.** The work and memory of 16 scrapes. Clients that hold all 16 can still cause a 429, so a public proxy should not pass `/metrics` on.

**Tests.** `metrics_are_served_past_the_connection_limit` and `unread_metrics_past_the_connection_limit_are_bounded` in `crates/api/tests/server/limits.rs`.
