# A quorum that is linked only as a line halts (reduced)

**Found by** an independent test of the fixes for wrong answers, by a model. ccefac8 has it too.

**Symptom.** Of seven validators, only the two-way links 0-1, 1-2, 2-3 and 3-4 work. No block is saved in 60 s, and 298 of 298 submissions get 503,
although any t correct, connected validators should make progress. A mesh or a star of the same five makes progress.

**Cause.** No prepare or skip proof forms: in the simulator, all five stay in the view of the cut. A vote crosses one link to a fallback collector, or follows the roles through its own shard and
region. A collector passes no vote on, so progress is certain only if one validator reaches t-1 others directly. Otherwise it depends on the regions: with 0, 1, 2, 0, 1, 2, 0 no block is saved in
300 s, with 0, 0, 0, 1, 1, 2, 2 there are 347, and a mesh saves 600 with either. A ring of five halts too.

**Promise.** The requirements demand a halt without a quorum, and no progress on a line. The documents promise it for "t connected, correct validators", and P5 counts links through others, so this is a bug.

**Fix.** Relaying votes would not suffice: shares, merge requests, nonces and surveys need direct links too, so no validator would become ready. `routing.rs` therefore carries any message.
After 6 s without a saved block, each of up to 16 validators asks its peers for their routes every 2.2 s. While those lead to a quorum and its direct links do not, it sends a
signed copy of each message along the shortest route. The signature covers the chain, both ends, a recent nonce of the destination's process and a sequence number.
Probes are never routed, so the [margin](bug-margin-allows-halting-stop.md) still allows no stop that leaves such a graph.

| Simulated, from 60 s after the cut, 3 seeds | Blocks in 120 slots | Submissions accepted |
|---|---|---|
| A line or ring of 5 in 7, a line of all 7, a ring of 4 in 5 | 120 | 100% |
| A ring of 11 in 16 | 72 to 78 | 99% |
| A line of 11 in 16, which is 0.8 s long | 41 to 45 | 2 to 3% |

With blocks of 50 ms, one of the four lines in 7 made progress but stayed unready. On real processes the line of five resumed after 13 s, and then saved 59 blocks in 30 s and finalized
302 of 302 submissions. At 1 MB/s it saved 31 blocks, and accepted and finalized half.

The first version counted every peer that answered towards a direct quorum. An independent test of the fix, by a model, halted a routed line by starting two validators with empty disks
beside it. Only voting validators count now: `validators_with_empty_disks_do_not_end_routing`.

**Cost.** Three peer messages and a budget account. In an outage, each validator of a small set sends up to 14 more messages a second. Nothing is sent while direct links give finality.

**Later fixes.**

| Case | Fix | Test |
|---|---|---|
| More than 16 validators | Routing [covers 40](bug-one-remaining-link-stalls.md) | `line_in_a_set_of_17_validators_makes_progress` |
| Faulty validators answer the queries, and so pass for a direct quorum | After 12 s without a saved block, a validator routes despite its direct quorum. That lasts 5 minutes, or until all its routes are direct. Such validators can then cause the next stall | `line_makes_progress_beside_faulty_validators_that_answer_queries` |
| A line that never stalls did not route, and answered 60 to 68% of a load of 2 MB/s with 503 | A validator also queries while too few peers reply to its link probes | `line_that_never_stalls_stays_ready_under_load` |

In one run on real processes, that line then accepted 900 of 900 submissions. Querying for as long as the direct links lack a quorum gained nothing, since a validator that never stalls never begins.

**Still open.**

| Case | Why | Test that is expected to fail |
|---|---|---|
| Routes of over 16 hops, or of [over two](routes-on-demand.md) with more than 40 validators | Asking all peers would make the cost of every outage grow with n | None |
| A faulty validator attracts the routes, and relays nothing | Routes are not authenticated. Flooding each message over all links would tolerate it, and multiply the traffic by the number of links | `line_keeps_its_rate_beside_a_faulty_validator_that_attracts_the_routes` |

**Tests.** `quorum_in_a_line_topology_makes_progress`, and `routing.rs` for restarts, the margin, the end of routing, forgeries and replays.
