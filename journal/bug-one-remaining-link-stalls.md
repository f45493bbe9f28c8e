# One validator with a single link stalls exactly t validators (reduced)

**Found by** an independent test of restarts, by a model. 0.3.0 has it too.

**Symptom.** Of 40 validators f are down, and one keeps only its link to a validator of another region, which reaches all. Real processes finalized no block in 120 s, and 240 without the cut.
With three other remaining peers they finalized 18 to 39 in 60 s. The simulator shows a gap of 89 s.

An independent test of the margin, by a model, found the same kind with 22 validators. After stops within the margin, only one validator reached a quorum directly,
and 4 to 12 blocks became final in 80 s.

**Cause.** From the code, not traced. The remaining peer is no candidate for a role, so the vote reaches it only while it is a fallback collector: for 2 s in every n seconds.

**Fix.** Sending the vote to that peer at once would not suffice, since a collector passes no vote on. [Routing](bug-line-of-validators-halts.md) does, with three changes:

- It covers 40 validators instead of 16. The figures below had a limit of 64, which [proved too high](bug-route-exchange-prevents-recovery.md).
- A validator with a direct quorum relays while more than f neighbours need routes. Before, it offered none, so a star never routed.
- A validator queries once when more than f peers have just queried it. A star of 11 in 16 saved a block every 2 s and was never ready, so its hub saw no stall.

Simulated blocks in 60 slots at 250 KB/s, from 37 s after the cut, 3 seeds:

| Links | Before | After |
|---|---|---|
| One of exactly t has one link, n = 40 or 64 | 0 to 1 | 60 |
| Two of three regions are cut from each other, after an outage, n = 9 to 63 | 34 to 41 | 59 to 60 |
| Likewise, and the third region is one validator, n = 64 | 27 to 43 | 60 |
| A star of 5 in 7 | 32 to 34 | 60 |
| A star of 11 in 16 | 7 to 12 | 23 to 24 |
| A star of all 13 | 0 | 26 to 28 |
| A star of all 16 | 0 to 35 | 18 to 24 |
| A star of 16 in 22 | 24 to 26 | 14 to 15 |
| A star of 27 in 40 | 0 | 7 to 9 |
| A star of 43 in 64, at 50 KB/s | 0 | 0 |

Cut regions also gained with blocks of 50 ms, and on links of 20 Mbit/s. On real processes, in one run each, the 40 validators finalized 222 blocks in 120 s after a halt of 10 s, and the 22 finalized all 160.

**Cost.** In an outage, each of 64 validators connects to all others, and sends up to 57 more messages a second. So does one whose link probes fail, at half that rate. A larger set sends nothing.

A hub's budget passes 1,000 messages a second, and a star of 13 needs over 2,000. Routed messages make peers seem reachable, so the roles no longer fail over to the hub.
That makes two measured cases worse. The star of 16 in 22 finalizes 8 to 15% of its load instead of 11 to 17%, and a star of all 7 finalizes 63 to 84% of 2 MB/s instead of 87 to 92%.
Half the price for a relayed message gave the star of 13 between 37 and 46 blocks. That was rejected, since it doubles what faulty peers can cost.

**Larger sets.** The answers to one validator's queries grow with n cubed: 70 MB in a round with 666 of 1,000 running. Sets of more than 40 therefore open [routes on demand](routes-on-demand.md),
which also records another attempt at the star.

**Tests.** `validator_with_one_link_does_not_stall_exactly_t_of_40`, `one_validator_that_reaches_all_suffices_among_22` and `star_that_never_stalls_stays_ready_and_ends_its_queries_with_the_cut`.
`star_of_exactly_t_in_40_stays_ready` is expected to fail.
