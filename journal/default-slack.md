# Slack for a slow region, by default

**Problem.** The quorum set the pace, so a region with links of half the load fell behind without bound. After 20 s, a quorum that needed it paused for 55 s. The goals were a pause under 5 s, and that a faulty
minority takes at most half of the rate.

**They conflict.** That region has 4 of 16 validators, fewer than f. Its links deliver at most 1.15 MB/s of a load of 2.6, so at half of the rate it still falls behind. Four faulty validators can behave exactly alike.

Simulated, in `quorum_that_suddenly_needs_a_slow_region_pauses_briefly`:

| Design | Mean rate of the 20 s, MB/s | Pause, s | What false reports can take |
|---|---|---|---|
| No limit, one seed | 2.56 | 54.7, growing with the load's duration | Nothing |
| Never below about half of the load, one seed | 1.35 | 22.0, and still growing | Half |
| **Follow the region, down to the ordinary load,** median and worst of 3 seeds | 0.47 | **3.1, 3.5** | From a whole region, all above about 1,000 transactions a second. Otherwise nothing |

The second row is the third with `MIN_BYTES_PER_SECOND` at 1,000,000, so it was told the load. A real one would have to estimate a demand that its own refusals hide. It costs half of the rate and bounds no pause, so the third is kept.

**The goal of half is missed for one kind of minority:** two thirds of a region, with more than f/2 validators and at least two. Faulty validators that are spread over the regions take nothing, and neither do one or two starved hosts
of a large set. Reports go directly to the sources, since a combiner could forge those of its shard.

## What each step gained

One seed, so differences under 2 s may be noise.

| Step | Pause, s |
|---|---|
| Report from a lag of 4 heights, if the received rate is at least the lowest limit | 30.9. A congested link delivered only a tenth to a half of its rate, so the first reports came after 12 s |
| Report at any rate, with a limit of 384 KB/s | 10.9. The lanes exceed a limit by about 40% |
| A limit of 200 KB/s, or a quarter of the reported rate | 7.7 |
| With it: a pause of the stripes and of the fetch for 1 s, two requests at a time, or both | 8.2 to 8.7. Not kept |
| Report after a lag of 2 heights has lasted for half a slot | 7.0 |
| On a congested link, request single blocks and wait three views before a duplicate. A trace showed 3 MB of duplicates in 13 | 6.2 |
| There, pause the stripes at once | 3.8 |

A brief lag must not cost much, so the limit doubles in half of the time that the reports lasted, and at best in 0.5 s. A validator that was absent has 10 s to gain on the chain before it reports.

## Voting without the history

That would meet both goals, and was not built. A voter needs the earlier bodies only to reject a repeated transaction, and the prepare votes of f+1 others would prove that a correct validator has checked this. But it also needs
the latest final block for the schedule, and the log, the delivery and the memory bounds all assume that its votes follow its stored blocks without a gap. That changes the voting rules and their models.
Votes for empty blocks alone would need less, but transactions would wait just as long.

## The first version was reverted

The design above is commit 64d6b23f, and was reverted. An independent test, by a model, paused two of seven validators for 1.5 s at a time, on unlimited links. The rate fell from 6,000 transactions
a second to 400, and was under 1,500 still 18 s after the last pause, in 3 of 3 runs. 0.5.0 carried the whole load. One of six single pauses of 1.6 s did the same for 14 s.

A lag of two heights for half a slot counted as a slow link, an absence did not end that state, and the reported rate included the paused time. Pauses are an ordinary fault, and the pause of 55 s needs a load above
a region's links and a second failure, so the old bug is the lesser one.

## Only evidence of a slow link counts

The second version keeps the sources' side, and replaces the reporter's test. Sixteen validators carry 2.6 MB/s on fast links, and one region has the fault, for 20 s. The figure is the number of reports, with one seed.

| Fault of the region | First version | Step 1 | Step 2 | Step 3 |
|---|---|---|---|---|
| Paused for 1.5 s of each 1.8 | 90 | 0 | 0 | 0 |
| Partitioned likewise | 1,751 | 20 | 0 | 0 |
| Partitioned for 0.3 s of each 2.8 | 350 | 12 | 12, from one validator | The same |
| Partitioned for 12 s | 53 | 31 | 0 | 0 |
| Delays its messages by 1.5 s | 1,777 | 385 | 1,578 | 1,159 |
| A processor that is 50 times slower | 790 | 0 | 0 | 0 |
| A host that pauses for 300 ms of each 330 | 35 | 0 | 0 | 0 |
| Restarted, or a disk of 1 MB/s for each validator | 0 | 0 | 0 | 0 |

1. A new lag counts only if stripes have arrived without a gap of 400 ms since it began, and no view was overdue shortly before. Late timers or slow syncs end the reports. An old lag must **grow,** by more than absences explain.
   The first version took a catch-up that gained too slowly for a slow link.
2. A first report needs a lag of 4 heights, not 2, and an overdue view counts only with a gap in the stripes. The worst pause rose from 4.1 s in three seeds to 5.0 s in eight. A longer wait at a lag of 2 had a median of 4.6 s.
3. Reports end after 7 slots unless the lag exceeds the maximum backlog. Only then does a small lag count again for 30 s. **Wrong guess:** that a delay gives a constant lag. It grew to 12 heights, probably since the requests are delayed too.
4. So a shortest round trip above 833 ms counts as another bottleneck. No limit would let a quorum use such a validator. The delayed region then sent no report, also with 350 and 700 ms.

With all four, no transaction is refused in any of these cases, in four seeds each: see the tests `*_costs_no_rate`. [The bug](bug-paused-region-throttles-chain.md) has the run on real processes.

## The designs again

The region has links of 10 Mbit/s, and another region fails after 20 s. Three seeds each, at step 1, and eight for the kept design.

| Design | Mean rate, MB/s | Pause, s |
|---|---|---|
| No limit | 2.47 to 2.49 | 51 to 66 |
| Never below about half of the load | 1.29 to 1.35 | 17 to 23 |
| A third of the reported rate in place of a sixth | 0.51 to 0.59 | 5.4 to 6.0 |
| **Kept** | 0.52 to 0.58 | **2.6 to 5.0** |

A bound on the backlog's duration would not save half of the rate either: whatever the backlog, the mean rate cannot exceed the link's 1.15 MB/s. A budget of time for the limit would leave a faulty region half of the time, but a
correct one would fall behind without bound in the other half, and each new source would start with a full budget. Neither was built.

On real processes, two of seven validators had links of 10 Mbit/s under 2.6 MB/s for 20 s, and then a third was paused. Finality paused for **3.0 s,** in one run. The limit began 4 s after the links had slowed, and the rate fell to 0.22 MB/s.

## Cost and limits

- A slow region of that size lowers the chain's rate to what it can follow, and the rest is refused. A faulty one can do the same. The sources log its first validator.
- So `scenarios/links/slow-region.toml` carries **3.5 Mbit/s in place of 18.4,** in one run each on a saturated machine. Both runs missed its limits on the slowest round, with 2.2 s, and on failed transactions, with 64 and before 31.
- **The goal of 5 s is missed** in the first seconds of a load: after 6 s of it, the pause was 7.7 to 11.7 s. `quorum_that_needs_a_slow_region_early_in_a_load_pauses_briefly` is expected to fail.
  After 35 s, one of three seeds paused for 5.7 s. If the region was restarted under the load, the pause
  60 s later was 4.3 and 7.7 s.
- A region of one validator, a region below f/2, one that receives less than the lowest limit, and one whose processors or disks are too slow still fall behind without bound.
- A report is an acknowledgement with sequence 0, which 0.5.0 ignores. Its sources keep their rate. A report counts only from its own validator, since a combiner of 0.5.0 would pass on that of a faulty one.
- With three of seven validators at 0.5.0, one run on real processes lost and reordered nothing. The limit hardly acted, and the slow region lagged by up to 10 heights.

## Undone again

**The second design, ab013712, is reverted too,** with its tests. An independent test, by a model, ran it on real processes, with two of seven validators on links of 10 Mbit/s under 2 MB/s.

| Build | The pause once the quorum needs that region | Lowest rate of 6 s while it loses 20% of its packets on fast links, of 1,000 a second |
|---|---|---|
| Without slack | Not run here; 55 s in the simulator | The whole load, one run |
| ab013712 | **25 to 42 s in five runs,** and 1.9 s in one | **126** at worst; throttled in four of five runs |
| A report also needs a completed block since the lag began | Not run. The simulator's pause rose from 2.7 to 13.8 s | 980, one run |
| Instead, the first 2.5 s of reports only halve the rate | Not run. The simulator's stayed at 2.7 s | 996, one run |
| That, and only a round trip that stays long for 5 s explains an existing lag | **37 and 38 s** | 424 and 656 |

The last row was a debug build on a busy machine. A congested link drops the answers to probes, so its round trip exceeds 833 ms every few seconds, and counted as another bottleneck. The simulator's links keep those answers.
So the design mostly missed its own case, slowed a healthy chain, and let a faulty region take all but 1,000 transactions a second. Its author's one run on real processes paused for 3.0 s.

**Next:** make the simulator's congested links drop probes, and judge a design by both of those cases on real processes. Votes without the history would need no report at all.
