# Bursts of successive clients expired (partly open)

**Found by** an independent test of the admission fixes, by a model. 250 addresses in turn each sent until their first 429. 20 MB were accepted, and two thirds expired. Version 0.3.0 accepted 13 MB.

**Cause.** The k-th client got a k-th of the window, which adds up to ln(k) windows. The [first fix for light clients](bug-light-client-refused.md) had removed the bound on the total.

**Fix, in part.** The total is bounded at 1.25 windows, and only an eighth of an equal part is exempt. Then 9.3 MB were accepted, and 6% expired.

**Tried in vain.** Exempting a sixteenth still accepted 9.0 MB, and refused the light client again, as did a limit on the size of an exempt transaction. So the rest is the window itself, which
overestimates links of 20 Mbit/s before a full block has measured them.

**Test.** `bursts_of_successive_clients_do_not_expire` in `crates/sim/tests/simulator/admission.rs`, and the expected failure `bursts_of_successive_clients_do_not_expire_on_slow_links`.
