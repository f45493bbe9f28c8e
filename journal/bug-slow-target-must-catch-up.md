# A validator that was too slow to be ready had to catch up

**Found by** an independent test of an earlier fix, by a model. Its script is `slow-target-must-catch-up`.

**Symptom.** A validator with a lasting `slow` fault of 5 s was killed for 1 s. The run was unverified at any deadline.

**Cause.** Halts, partitions and wrong clocks excused a catch-up, but no delay did.

**Fix.** A `delay_ms` of at least the bound on staleness, 3 s by default, counts as a halt for catch-ups and results. A shorter one excuses nothing, and the delays of overlapping faults are not added.

**Tests.** `slow_target_must_catch_up_unless_its_delay_reaches_the_staleness_bound`.

**Open.** With 1,500, 2,000, 2,500 and 2,900 ms and `deadline_ms = 15000`, the script's run is still unverified (one run each). No promise says that such a validator cannot be
ready, so the check still demands it. Why it does not catch up was not examined.
