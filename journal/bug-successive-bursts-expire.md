# Bursts of successive clients expired

**Found by** an independent test of the admission fixes, by a model. 250 addresses in turn each sent until their first 429. 20 MB were accepted, and two thirds expired. Version 0.3.0 accepted 13 MB.

**Cause.** The k-th client got a k-th of the window, which adds up to ln(k) windows. Any exemption that ignores the total grows like that: with an eighth of
an equal part, 9.3 MB were still accepted, and 6% expired.

**Fix.** [Both ways beyond the window](bug-light-client-refused.md) have a bound that does not depend on the number of clients: the measured rate, and the account of the reserve.

**Open.** An idle validator accepts 3.3 MB before any block has measured its links, since it cannot tell slow ones from the start of the peak load.
`first_burst_does_not_expire_at_5_mbit_s` shows that. With a lifetime of 60 s, several clients get 5 MB, of which some expired in 4 of 6 seeds
at 5 Mbit/s, and none at 10 Mbit/s.

**Tried in vain.** With a first window of 1.3 MB that test passes, but the start of 15,000 transactions a second gets 1,440 refusals. Only probing idle links
would tell the two cases apart, and that was not built.

**Test.** `bursts_of_successive_clients_do_not_expire` and `bursts_of_successive_clients_do_not_expire_on_slow_links` in `crates/sim/tests/simulator/admission.rs`.
