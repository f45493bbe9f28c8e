# Short outages shrank blocks for two minutes

**Found by** an independent test of the core, by a model. Release 0.3.0 has it too, in 2 of 3 runs on real processes.

**Symptom.** The quorum of four validators was interrupted 12 times for 3 s, under 200 KB/s. Blocks then held 8 to 28 KB for two minutes, and up to a third of the accepted transactions expired.

**Cause.** A proposer took any long view of its own block for a slow uplink, and lowered its limit for 256 blocks. Nothing raised it earlier, and admission does not know the limits of single proposers.

**Fix.** Each timely block of its own raises that limit to the size at which the view would just have been in time, and at most to four times the block.

| Simulated, worst of 4 seeds, from 5 s after the last outage | Before | After |
|---|---|---|
| Accepted transactions that expired | 1,338 | 0 |
| Slowest transaction | 15 s | 0.6 s |

**Cost.** A proposer behind a policer can exceed its bucket again sooner than after 256 blocks.

**Not fixed by this.** In a separate simulation, a proposer with an uplink of 2 or 5 Mbit/s and an unlimited downlink, under 700 KB/s, cost about 1/n of the slots both before and after. The cause was not examined.

**Tests.** `overload::short_outages_do_not_shrink_later_blocks`, the same `_in_three_regions`, and `timely_blocks_raise_the_own_limit_only_to_what_the_uplink_carries`.
