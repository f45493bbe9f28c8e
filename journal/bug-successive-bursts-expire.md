# Bursts of successive clients expired

**Found by** an independent test of the admission fixes, by a model. 250 addresses in turn each sent until their first 429. 20 MB were accepted, and two thirds expired. Version 0.3.0 accepted 13 MB.

**Cause.** The k-th client got a k-th of the window, which adds up to ln(k) windows. The [first fix for light clients](bug-light-client-refused.md) had removed the bound on the total.

**Fix.** The total is bounded at 1.25 windows, and only an eighth of an equal part is exempt. Nothing else was tried.

**Test.** `bursts_of_successive_clients_do_not_expire` in `crates/sim/tests/simulator/admission.rs`.
