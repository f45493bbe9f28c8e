# The pacer cut its rate too far behind a deep queue

**Found by** an independent review of changed tests, by a model. 3b10f6d deleted `delay_lowers_the_rate_before_a_deep_queue_overflows`,
which then failed: the pacer used 72.6% of a link with cross traffic, against a limit of 75%.

**Cause.** Packets that left just after a cut still waited behind the old queue, and each round trip of them caused another cut. The rate
fell to its floor, half of the available rate, and needed 8 s to return.

**Fix.** Delay causes a cut only for packets that left at least one sample, 500 ms, after the last one. Loss counts at once. The test is back
unchanged, at 80.3%. A pause of 100 ms changed nothing, and 200 to 700 ms gave 78.5 to 80.9%.

**Cost.** If one cut is not enough, the next one for delay follows up to 500 ms later.
