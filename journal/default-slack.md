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

## Cost and limits

- A slow region of that size lowers the chain's rate to what it can follow, and the rest is refused. The sources log that.
- After 50 s of that load, one seed paused for **5.9 s,** although the region lacked under 0.5 MB. That is not traced. The region stayed 1 to 6 heights behind, so the limit stayed near its lowest value.
- The first 15 s of a sudden load still leave that region up to 6 MB behind, so a failure then pauses for longer. That was not measured.
- A region of one validator, a region below f/2, and one that receives less than the lowest limit still fall behind without bound.
- A report is an acknowledgement with sequence 0, which 0.5.0 ignores. Its sources keep their rate.
- None of this has run on real processes with limited links.

## Undone

The design above is commit 64d6b23f, and **is reverted,** with its tests. An independent test, by a model, paused two of seven validators for 1.5 s at a time, on unlimited links. The rate fell from 6,000 transactions
a second to 400, and was under 1,500 still 18 s after the last pause, in 3 of 3 runs. 0.5.0 carried the whole load. One of six single pauses of 1.6 s did the same for 14 s.

A lag of two heights for half a slot counted as a slow link, an absence did not end that state, and the reported rate included the paused time. Pauses are an ordinary fault, and the pause of 55 s needs a load above
a region's links and a second failure, so the old bug is the lesser one.

**Next:** count a gap between two passes as an absence, let an absence end the state `TooSlow`, and test with pausing hosts. The faulty region that takes more than half of the rate would remain.
