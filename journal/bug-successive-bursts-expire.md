# Bursts of successive clients expired

**Found by** an independent test of the admission fixes, by a model. 250 addresses in turn each sent until their first 429. 20 MB were accepted, and two thirds expired. Version 0.3.0 accepted 13 MB.

**Cause.** The k-th client got a k-th of the window, which adds up to ln(k) windows. Any exemption that ignores the total grows like that: with an eighth of
an equal part, 9.3 MB were still accepted, and 6% expired.

**Fix.** [Both ways beyond the window](bug-light-client-refused.md) have a bound that does not depend on the number of clients: the measured rate, and the account of the reserve.

**Second cause.** At 5 Mbit/s with a lifetime of 60 s, several clients get 5 MB, of which some expired in 9 of 16 seeds. The entry validator forwarded three blocks' worth in each view,
and repeated whatever timed out in the forwarder's queue. That took its link, and blocks shrank to about 45 KB.

**Second fix.** Flow control: beyond what full blocks take in the time to inclusion, each block allows one batch of an eighth of its limit. The burst drains in 31 s instead of over 60 s,
and nothing expires in 24 seeds. A lifetime of 120 s admits no more than one of 60 s, where it admitted three windows.
With a whole batch after each block, the slowest transaction of a [moving overload](bug-moving-overload-expires.md) waited 56 s instead of 50 s. With none it waited 44 s,
but a light client would then wait for the backlog of others. Starting every timeout at the first send delayed a slow region's transactions, so only those that were held back start later.

**Open.** An idle validator accepts 3.3 MB before any block has measured its links, since it cannot tell slow ones from the start of the peak load.
`first_burst_does_not_expire_at_5_mbit_s` shows that. Its lifetime of 15 s has room for about 2.5 MB.

**Tried in vain.** With a first window of 1.3 MB that test passes, but the start of 15,000 transactions a second gets 1,440 refusals. Only probing idle links
would tell the two cases apart, and that was not built.

**Test.** `bursts_of_successive_clients_do_not_expire`, `bursts_of_successive_clients_do_not_expire_on_slow_links`,
`bursts_with_the_default_lifetime_do_not_expire_at_5_mbit_s` and `bursts_with_the_longest_lifetime_do_not_expire_at_5_mbit_s` in `crates/sim/tests/simulator/admission.rs`.
