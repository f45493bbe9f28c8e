# Admission refused loads that the last release finalized

**Found by** a comparison of builds, by a model, after the fixes against expiry.

**Cause.** The [margin for long intervals](bug-long-interval-overload-expires.md) also shrank the window of every lifetime below 15 s. And the
[second bound](bug-light-client-refused.md) was a measured rate, which is zero at an idle validator.

**Fix.** The window again spans 4 s, or two thirds of a shorter lifetime. The second bound counts the predicted rate for a tenth of the lifetime, which is 1.5 windows at 60 s.

Refusals with four idle validators on loopback, on a busy machine. Each build alternated three times with 2725319, whose figures are those beside the fix.
The peak load is 10,000 transactions of 250 bytes a second for 10 s, and bursts have transactions of 4,000 bytes. Every accepted one that was looked up
was final: all of the bursts, and every twentieth of the peak load.

| Load | Lifetime | 2725319 | Before | After |
|---|---|---|---|---|
| Peak, at all or at one validator | 60 s | 0 | 0 | 0 |
| Peak, at all | 5 s | 0 | 295, 381, 389 | 0 |
| Peak, at one | 5 s | 0 | 2,441, 2,686, 3,720 | 0 |
| Burst of 750 | 60 s | 0 | 0 | 0 |
| Burst of 750 | 10 s | 0 | 205 | 0 |
| Burst of 750 | 6 s | 0 | 423 | 0 |
| 20 clients with 75 each | 60 s | 539, 542, 544 | 682 | 517, 543, 554 |
| 820, 250 and 250 in turn | 60 s | 1 | 417 | 93 |

The last row remains, because 2725319 left the heaviest client out of its bound.

`ordinary/peak-on-slow-links` completed 89.5%, 9.0% and 34.6% of its transactions with 2725319, and 100%, 0.3% and 100% after the fix. All six runs missed the
limit on the p99, and in all the harness reported its emulator as the bottleneck, so they do not compare the builds.

**Open.** At the start of an overload, a block can exceed the links' capacity and stall for seconds. At 40 Mbit/s, transactions with a lifetime of 6 s then expire in 12 of 64 seeds
(`start_of_an_overload_lets_no_transaction_with_a_lifetime_of_6_s_expire`), and with 15 s in 1 of 32. The restored window probably makes the former more frequent, which was not measured.

**Tried, and not kept.** [Flow control](bug-successive-bursts-expire.md) leaves 11 of those 64 seeds. The first block of 100 KB raises the limit to up to 1.1 MB, where 0.8 MB fit, and the window follows it.
If a limit above that of an idle validator counts only for the time to inclusion at lifetimes below 15 s, nothing expires in the 64 seeds. But the start of the peak load with a lifetime of 5 s then
gets up to 72 refusals on links of 100 Mbit/s or 1 Gbit/s, which is this bug again. Counting delivered blocks in full as well left 6 of 64 seeds.

**Test.** `idle_validator_accepts_its_whole_window_with_a_lifetime_of_6_s` and `second_client_is_served_after_a_burst_has_filled_the_window` in `crates/sim/tests/simulator/admission.rs`.
