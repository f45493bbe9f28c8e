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

**Why the window of 0.3.0 is not restored.** Two thirds of the lifetime leave a margin of one half, and two errors are each larger. An idle validator cannot measure its links, and
a validator that had whole blocks can lose most of them at any moment, after it has accepted. No rule at the time of acceptance sees either. With
[all later fixes](bug-moving-overload-expires.md) in a prototype, four validators at 20 Mbit/s had expiries in these seeds:

| Interval | Overload | Lifetimes | Window of 0.3.0 | Its span, at the measured limit | Present window |
|---|---|---|---|---|---|
| 5 s | At one validator | 60 s | 15 of 16 | 15 of 16 | 0 of 16 |
| 5 s | At one validator | 15 s | 8 of 8 | 8 of 8 | 0 of 8 |
| 5 s | Moves to the others | 60 s, 60 s | 16 of 16 | 16 of 16 | 0 of 16 |
| 2 s | Moves to the others | 15 s, 15 s | 14 of 16 | 15 of 16 | 0 of 16 |
| 1 s | Moves to the others | 15 s, 15 s | 6 of 16 | 6 of 16 | 0 of 16 |

A lifetime of 30 intervals still gets all 8 blocks, which the clients' default gives up to intervals of 2 s.

**Test.** `overload_with_blocks_every_5_s_lets_no_accepted_transaction_expire` and
`overload_lets_no_transaction_with_a_lifetime_of_three_blocks_expire` in `crates/sim/tests/simulator/admission.rs`.
