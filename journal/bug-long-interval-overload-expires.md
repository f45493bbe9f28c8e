# With blocks every 5 s, an overload let accepted transactions expire

**Found by** an independent test of overload, by a model, as a lead. In the simulator at 20 Mbit/s, about 1,000 transactions with a lifetime of 60 s expired.

**Cause.** The window spanned up to two thirds of the lifetime, at a predicted limit that is twice the measured one at the start of a load. At the default interval
8 blocks are a quarter of a lifetime of 15 s, which hid that.

**Fix.** The window has the same ratio to the lifetime at every interval, 4/15, but is never shorter than the time to inclusion. A load at a single validator
still expired in 1 of 4 seeds, so the predicted limit counts only for that time, and the measured one otherwise.

**Tried in vain.** With a third of the lifetime, a load at a single validator still expired. A cap at the measured limit refused the start of an ordinary load.

**Open.** A lifetime of 15 s spans only three such blocks, and a window below two would refuse an ordinary load.
`overload_lets_no_transaction_with_a_lifetime_of_three_blocks_expire` shows that.

**Cost.** Transactions with a lifetime below 15 s, or below 30 intervals, are refused at a smaller backlog.

**Test.** `overload_with_blocks_every_5_s_lets_no_accepted_transaction_expire` in `crates/sim/tests/simulator/admission.rs`.
