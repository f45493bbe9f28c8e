# Six validators under the rules of a large set merged three blocks in 15 s

**Found by** the simulator: seed 150000710 at f101a71b. After 25 s without commit votes, one validator stayed down. The other five had not merged a backlog of about 50 heights after 75 s.

**Cause.** Only the simulator has this case. With [a raised `rule_size`](large-set-rules-in-small-seeds.md), a merger's part was a fifth of t, which is one share for up to seven validators.
So each certificate needed t mergers. One running validator had lost its disk and was no merger, and another merger was the one that stayed down.
The fifth held shares only after 13 s, when its repetitions reached itself as a substitute, and only three heights repeat at a time. A real large set needs 5 of its 24 mergers.

**Fix.** A part may have two shares, so t-f mergers suffice at every size. From 100 validators on, the part is at least 16 shares, so no real set changes.

**Test.** `backlog_is_merged_by_fewer_than_t_mergers` runs the seed, which now takes 34 simulated seconds in all.

The first guess was a permanent halt. To look for the same delay in a real set, 100 simulated validators had the same outage, after which all working mergers crashed:
8 in one region, and 24 in three. They saved a new block after 0.6 and 1.2 s. The loss of 20 of a region's 24 mergers was not tried.
