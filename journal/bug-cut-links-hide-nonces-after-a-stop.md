# With 30% of the links cut, a validator may refuse briefly after a confirmed stop

**Open.** Found in the simulator, when a [change of timing](bug-combining-multiplies.md) failed `stops_are_harmless_with_30_percent_of_the_links_cut`. That refusal lasted one sample of 20 ms, and was not traced.

**Symptom.** Of 94 seeds of that test's body, seed 23 fails: 3 s after the last stop, validator 17 reports `FinalityStalled` for 160 ms. No slot is missed.

**Cause.** No nonce of that validator reaches a proposer for four views, so its evidence of freshness expires. Its own links to the proposers of those views are cut. Each hedged nonce goes to two
gatherers, and each time they were the same two. Both lacked a link to one of the two proposers, and one of them also to the other. The remaining path was too late.

The drain decided correctly on what it saw. A trial meets about 40 proposers in one order, and cannot show that every later run of proposers is reachable.

**Not tried:** more gatherers, or other ones, for each further view that a nonce misses.

**Test.** None, since any change of timing moves the failing seeds. At this rate, such a change fails one of the test's 16 seeds about once in six times.
