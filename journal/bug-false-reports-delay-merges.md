# False reports added 198 ms to merges

**Found by** the simulator: seed 94018783 at f4ba00e, the only failure among the first 30,000 from 94000000. It has ten validators in one region, `individual` mode, and three Byzantine ones, two of them twins.

**Cause.** The regular coordinator was Byzantine, and the mergers had replaced it with different candidates, none of which had reports of t shares. False reports made each of those
request sums at once. A merger [recorded no substitute](bug-false-reports-displace-substitute.md) if a recipient of its first report had requested a sum, however long the merge then took.
So every height needed two timeouts. A merger also recorded the first substitute that requested a sum, although a later request shows that its merge has not completed.

**Fix.** After two timeouts, a regular coordinator's request neither ends the entry nor prevents one. That entry lasts 4 s, and names the last substitute that requested a sum.

| Shortest merge in the seed, without any other change of timing | Before the false reports | During | After |
|---|---|---|---|
| Without the fix | 346 ms | 663 ms | 465 ms |
| With it | 37 ms | 38 ms | 37 ms |

In the scenario below, most merges took 970 ms, and take 500 ms. Recording the first substitute there left 970 ms.

**Tried, and not kept.** The same rule after one timeout, and for 60 s, gave 36 ms in the seed. By reasoning, one slow merge would then double the merges for a minute, which on busy hosts causes further timeouts.
So a coordinator that requests sums in vain can still cost one timeout for each height, like any holder that drops its input.

**Test.** `floods::requests_of_failing_coordinators_do_not_cause_two_failovers_at_every_height`, and the seed in `false_reports_beside_twins_do_not_delay_merges`.

**Cost.** After a merge with two timeouts, a second coordinator may merge for 4 s.
