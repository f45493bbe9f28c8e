# A failover at every height ended all service

**Found by** an independent test of the core, by a model. Seed 77302342 at 2725319 has the same cause.

**Symptom.** With `global_merge`, 13 validators and the links from the coordinating region to two of three others cut, the nine connected
validators accepted 0 of 226 submissions.

**Cause.** The regular coordinators lacked t reports, but answered probes and passed on the certificates of others, so they never counted as failed. Each
height took four timeouts to reach a coordinator that worked, and only 3 heights were repeated at a time: fewer than 2 heights a second. In the seed, a
faulty coordinator drops the reports and the interval is 100 ms. Its trace shows 3 heights for each timeout, or 5 a second, so one timeout on any hop of the
shares was enough at a short interval.

**Fix.**

- A merger remembers the substitute that requested its sum, and reports to it at once at later heights. A request shows that the coordinator has reports of
  t shares. The entry ends when a regular coordinator requests before any timeout, or 60 s after the last request. It is one peer, so a faulty
  one gains at most one message for each report.
- Reports are repeated at every height that has its preliminary certificate, since they cause no check.
- The other hops repeat the heights of 1.5 s, and at least 3.

**Rejected.** Judging a holder as failed because a certificate followed a timeout: then all fail when all are slow.

**Tests.** `failover::global_merge_survives_a_partial_cut_of_the_coordinating_region` and
`failover::global_merge_survives_two_blocked_directions_at_a_short_block_interval`.

**Cost.** After a timeout a second coordinator may merge the heights that are already open. Below 500 ms, more heights are repeated at once.
