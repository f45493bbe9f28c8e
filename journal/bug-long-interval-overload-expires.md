# With blocks every 5 s, an overload let accepted transactions expire

**Found by** an independent test of overload, by a model, as a lead. In the simulator at 20 Mbit/s, about 1,000 transactions with a lifetime of 60 s expired.

**Cause.** The window spanned up to two thirds of the lifetime, at a predicted limit that is twice the measured one at the start of a load. At the default interval
8 blocks are a quarter of a lifetime of 15 s, which hid that.

**Fix.** Beyond 4 s, the window spans 4/15 of the lifetime, or the time to inclusion up to 2/5 of it. A load at a single validator
still expired in 1 of 4 seeds, so the predicted limit counts only for that time, and the measured one otherwise.

**Tried in vain.** With a third of the lifetime, a load at a single validator still expired. A cap at the measured limit refused the start of an ordinary load.

With a lifetime of three such blocks, transactions expired in 4 of 4 seeds at two thirds of it, in 1 of 4 at a half, and in 0 of 32 at 2/5.
Applying 4/15 below 4 s too [refused the peak load](bug-admission-refuses-load-that-fits.md).

**Cost.** At intervals above 500 ms, transactions with a lifetime below 30 intervals are refused at a smaller backlog.

**Test.** `overload_with_blocks_every_5_s_lets_no_accepted_transaction_expire` and
`overload_lets_no_transaction_with_a_lifetime_of_three_blocks_expire` in `crates/sim/tests/simulator/admission.rs`.
