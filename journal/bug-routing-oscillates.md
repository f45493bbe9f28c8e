# A static line of validators halted every 20 s

Found by an independent test of the core, by a model. Five of seven validators formed a line, and were ready for 40% of the time.

**Cause.** A saved block ended the [route queries](bug-line-of-validators-halts.md) of a validator that had fewer than t-1 routes yet. Its routes expired, and then the others' routes to it.

**Fix.** A validator queries for as long as it holds any route. It holds none once its direct links reach a quorum.

**Test.** `static_line_does_not_stall_again`: the longest gap of 16 seeds is 0.5 s, and 13.1 s without the fix.

**Cost.** After a stall, two neighbours that both lack a direct quorum keep querying, with up to 15 messages each in 2.2 s.

The same test found that a hub with syncs of 2 s saves a block often enough to prevent routing, so that the line is ready for 30 to 55% of the time.
Failed link probes now [start the queries](bug-line-of-validators-halts.md) too, and in one run on real processes that line was always ready.
