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

**A second bug.** At the start of an overload, a block could exceed the links' capacity and stall for seconds. At 40 Mbit/s, transactions with a lifetime of 6 s then expired in 12 of 64 seeds
(`start_of_an_overload_lets_no_transaction_with_a_lifetime_of_6_s_expire`), and with 15 s in 1 of 32. The restored window probably makes the former more frequent, which was not measured.

**Tried, and not kept.** [Flow control](bug-successive-bursts-expire.md) leaves 11 of those 64 seeds. The first block of 100 KB raises the limit to up to 1.1 MB, where 0.8 MB fit, and the window follows it.
If a limit above that of an idle validator counts only for the time to inclusion at lifetimes below 15 s, nothing expires in the 64 seeds. But the start of the peak load with a lifetime of 5 s then
gets up to 72 refusals on links of 100 Mbit/s or 1 Gbit/s, which is this bug again. Counting delivered blocks in full as well left 6 of 64 seeds.

**Its cause and fix.** The first block of 100 KB often took less than the estimated delay. Its transfer then counted as half of its dispersion, which raised the limit to up to 1.7 MB.
A sample now exceeds 1.5 times its block only as if the transfer took 1.7 times the steady dispersion. A faulty relay can slow that growth, as it could before. None of the 64 seeds misses.

Seeds of 32 in which a transaction expires, with 13 validators and the load at one:

| Link, load, lifetime | Before | The fix | A window of 2/5 of the lifetime instead | The fix, and a window of half |
|---|---|---|---|---|
| 40 Mbit/s, 5 MB/s, 10 s | 1 | 0 | 1 | 0 |
| 40 Mbit/s, 5 MB/s, 6 s | 6 | 0 | 3 | 0 |
| 40 Mbit/s, 5 MB/s, 4 s | 12 | 4 | 2 | 1 |
| 40 Mbit/s, 15 MB/s, 6 s | 8 | 3 | 4 | 1 |
| 20 Mbit/s, 2.5 MB/s, 6 s | 4 | 2 | 2 | 0 |
| 100 Mbit/s, 12 MB/s, 6 s | 10 | 0 | 1 | 0 |

The first 6 s of these overloads finalize 2 to 9% more, and those of one at all validators 3% less. Ten loads that fit get the same refusals as before. Both smaller windows
refuse the start of the peak load more often, with a lifetime of 3 s in 8 seeds instead of 2, so they were not kept.

**Open.** The table's remainder: `start_of_a_tenfold_overload_lets_no_transaction_with_a_lifetime_of_4_s_expire` is expected to fail.

**Test.** `idle_validator_accepts_its_whole_window_with_a_lifetime_of_6_s` and `second_client_is_served_after_a_burst_has_filled_the_window` in `crates/sim/tests/simulator/admission.rs`.
