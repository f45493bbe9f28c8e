# A validator with a hung disk served a frozen quorum margin

**Found by** an independent test of the core, by a model. It reported 1 when the truth was -1, 21 s after two further kills. It was not `ready`, so no alert read that value.

**Cause.** The protocol thread blocks behind a full log queue, and only its readiness expired.

**Fix.** That thread wakes and publishes at least once a second, so the API expires all that it reports.

| Nothing published for | The status and its metrics |
|---|---|
| 2 s, while still `ready` | `quorum_margin` is at most 0 |
| 2 s, otherwise | It is negative, `down_validators` lists all, and `voting` is false |
| 10 s | `not_ready_reason` is `no_quorum`, and `clock_error_ms` is 0. A full combine backlog no longer turns the 503 of a submission into 429 |

The heights, `vote_log` and the damaged heights describe the validator's own state, and stay true. The protocol's counters were already absent from such a scrape.

The first fix expired only the margin, after 10 s, on the wrong guess that an idle thread publishes only with each survey.

**Tests.** The four with `protocol_thread` in their names in `crates/api/tests/server/chain.rs`, and `a_hung_disk_leaves_no_stale_status` on real processes.

**Cost.** A validator whose protocol thread gets no CPU for 2 s reports the same, until it runs again.
