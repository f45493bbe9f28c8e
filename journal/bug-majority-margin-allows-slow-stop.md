# A stop within the margin leaves a fifth of the block rate (open)

**Found by** an independent test of the quorum margin, by a model.

**Symptom.** Of 22 validators, seven have no links among each other, and the margin is 7. After a stop of seven others, 8 of 15 reach a quorum directly. The chain halted for up to 8 s at a time,
and about 95% of submissions got 503, in three of three runs.

**Cause.** The [rule of a majority](bug-margin-allows-halting-stop.md) ignores which regions and roles that majority holds. The timeouts were not traced, and no fix was tried.

**Test.** `finality_keeps_its_rate_within_the_margin_if_a_bare_majority_reaches_a_quorum` is expected to fail. The simulator shows only gaps of 1.7 to 1.9 s
with these cuts and stops, so the test may miss a part of the cause.
