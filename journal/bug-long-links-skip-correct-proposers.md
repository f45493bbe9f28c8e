# On long links, validators voted to skip correct proposers

**Found by** an independent test of the harness, by a model, as a suspected false report.

**Symptom.** Seven validators in three regions, with links of 1,000 ms. Two are killed, and return after 40 s. In 1 of 4 runs no block then became final for 14 s, and the harness reported a halt.
Without any fault, a run had 90 view timeouts in 90 s.

**Cause.** The validators. They waited `max_delay_ms` + 300 ms for a proposal. But one region holds a proof a whole delay before the next proposer's, and the proposal takes another.
From about 300 ms on, that region voted to skip, and so cast no commit vote. Finality then lagged by a view. The gap itself was one skipped view that ran for its whole timeout.
It fits validators with different roots that expected different proposers after the two returned, which was not traced further.

**Fix.** No timeout for a running proposer ends within 2 `max_delay_ms` + 125 ms of entering the view. Up to 150 ms, that changes nothing.

| Links of 1,000 ms | Before | After |
|---|---|---|
| View timeouts without a fault, real processes | 90 | 0 |
| Median round, likewise | 5.0 s | 4.3 s |
| Longest gap after the return, median and worst of 24 simulated runs | 4.0 s, 16.2 s | 2.0 s, 3.0 s |
| Longest gap between slots with the kill, real processes | 14, 5, 5 and 5 s | 6, 5 and 8 s |

Raising `proposal_us` itself also ended the long gaps. It also sets the tolerated clock error and the age of a recent vote, so it stays.

**Cost.** A dead proposer costs up to one more delay.

**The check is unchanged.** Its limit is 10.5 s here, and one view can time out after 8.3 s plus its slack. So a faulty proposer can still get a run on such links reported as a halt.
Five later runs of 100 s did not show that. In each, two of seven validators withheld, equivocated, corrupted sums, were killed or were slow, and the longest gap was 6.5 s.
The protocol's bound for three faulty views is over 40 s here, and as the limit it would have hidden this bug. A scenario can raise the limit with `deadline_ms`.

**Tests.** `links_within_max_delay_cause_no_view_timeout` and `return_of_two_validators_on_links_of_1_s_causes_no_gap_over_8300_ms`.
