# A confirmed drain left a next set of more than 41 without a quorum

**Found by** the design of [a drain during a change](drain-during-change.md), which left it open.

**Cause.** A member of the next set pings a sample of 40. It reported those that did not answer, so every other joiner counted as running.

**Fix.** A joiner counts only if it answers this validator's pings. A validator dials and pings all joiners while it drains or is drained.

| Rejected | Why |
|---|---|
| Every member pings all joiners | n² connections for the whole change |
| Extrapolating from the sample | Joiners fail by region or operator, and the answer must hold at a margin of 0 |

**Cost.** A drain during a change takes a handshake for each joiner, and a ping every 2 s. The descriptors for those were already reserved.

**What remains.** A joiner of 0.5.0 answers pings although its application has failed.

**Test.** `joiners_outside_the_sample_count_as_unreachable_and_a_drain_dials_them`.
On real processes, 7 validators changed to 52, so t' = 35, and joiners were killed after their attestation, 10 of the 44 being outside the sample. With 16 killed, `drain` exits with 0.
With 17, of which 5 were outside the sample, it exited with 0 before the fix, and now fails with `34 running validators`.

**A regression nearby.** An independent test, by a model, found that with `max_delay_ms` 1500 a trial could hold no survey, so healthy attesters counted as absent. Such a drain now requests one:
`drain_during_a_change_succeeds_at_any_time_although_surveys_are_rarer_than_trials`.
