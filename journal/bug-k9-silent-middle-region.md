# Transactions fail when f validators of the middle region fall silent

**Open.** Found by the scenario `ordinary/f-silent-region`: with 1,000 validators, 13 transactions exceeded the deadline of 10 s in one of three seeds.

The simulator does not show a timeout, but it shows late and refused transactions. With f validators of that region paused, and connections modelled:

| Validators | Seeds | Slowest transaction | p99, median of the seeds | Refusals as overloaded | Refusals as not ready |
|---|---|---|---|---|---|
| 40 | 24 | 7.3 s | 4.2 s | 3 seeds | 2 seeds |
| 100 | 12 | 7.4 s | 2.0 s | 1 seed | None |
| 301 | 4 | 2.4 s | 1.6 s | None | 1 seed |

**Cause.** Not traced.

**Test.** `no_transaction_fails_or_is_late_when_f_validators_of_the_middle_region_fall_silent` is expected to fail. It has the limits of the
test in which the silent validators are random: no refusal, and a p99 of 3 s.
