# A sudden delay pauses a bare quorum (open)

**Found by** the project's own tests, and shown on real processes by an independent test of the project's history, by a model.

**Symptom.** With exactly t of 9 validators, a sudden delay of 800 ms on all links paused finality for 6.1 to 6.5 s. The test expects 3 s and the three delays of a block.
In 8 simulated seeds with 4 to 16 validators the median is 7.5 s, and the worst 12.5 s. On a heavily loaded machine, ten runs of 2725319 gave 2.9 to 27 s, and ten of
this release 3.2 to 22 s.

**Cause.** The delay is over five times `max_delay_ms`, so views time out until the measured slack has grown. With exactly t validators, one early skip vote costs
a view its commit quorum. The slack is confirmed only after 8 slow views, which can all be prepared and not committed. That is on purpose: no validator can tell a slow network from faulty proposers, whose gain it bounds.

**Why it is left.** Progress is promised only while delays are below the timeouts, and it resumes by itself. Faster growth would give faulty proposers the same
time, against the bound on their effect. No change was tried. A network that expects such delays sets `max_delay_ms`.

**Test.** `delay_changes::sudden_delay_of_all_links_pauses_finality_for_at_most_5400_ms`, expected to fail.
