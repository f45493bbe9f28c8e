# A stop within the margin left a fifth of the block rate

**Found by** an independent test of the quorum margin, by a model.

**Symptom.** Of 22 validators, seven had no links among each other, and the margin was 7. After a stop of seven others, 8 of 15 reached a quorum directly. The chain halted for up to 8 s at a time,
and about 95% of submissions got 503, in three of three runs.

**Cause.** The [rule of a majority](bug-margin-allows-halting-stop.md) ignored that the others hold roles too, and that every vote was needed.

**Fix.** Failed links lower the margin by the least k for which at most k validators have more than k unreached peers. After any failures within it, t validators each reach a quorum directly.
False reports of b validators lower it by at most b, apart from ending the exception that a single failed link lowers nothing.

| 40 random graphs of 17 to 40 validators in the simulator, after a stop of the best connected ones | Before | After |
|---|---|---|
| Runs below 120 blocks in 60 s | 10 | 0 |
| The fewest blocks | 34 | 120 |
| The longest gap | 2,167 ms | 662 ms |

**Cost.** With failed links the margin is lower, also in most of the 30 runs that had kept their rate. It was 0 in 6 runs in place of 1.

**Test.** `finality_keeps_its_rate_within_the_margin_if_a_bare_majority_reaches_a_quorum`. The finder's script now shows a margin of 0 on 22 processes.

## A single failed link

**Found by** a simulation of that exception. With exactly t of 17 validators, 6 of 136 single links left 5 or 6 blocks in 20 slots.

**Cause,** traced in one of them. The link joined the two combiners of a shard. Their sums overlapped, and each lacked the other's vote, so every certificate took a timeout.

**Fix.** While few validators are spare, a combiner that does not reach the other, active one also sends its vote to the aggregators of all regions. That is up to six more messages for each of its votes.

**Test.** `exactly_t_validators_keep_their_rate_with_one_cut_link` has those six cases. The other 130 links were not run again.
