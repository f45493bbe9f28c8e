# Accepted transactions expired when an overload moved to other validators

**Found by** an independent test of the operator's tools, by a model. At 20 Mbit/s, 1,000 clients overloaded one validator, and then others overloaded the rest
with a shorter lifetime. 114 to 312 transactions expired, and none with 2725319.

| Cause | Fix |
|---|---|
| The [second bound](bug-light-client-refused.md) admitted half of the lifetime, at a rate that was measured while the validator had whole blocks | It spans at most twice the window's time, or 1.5 windows before a measurement |
| A light client needed that room only because it waited 7 s. Candidates ranked by the bytes before them, so its second transaction followed the first of every heavy client | Their own size counts too, up to a part of the shared half |
| A block far below the limit doubled the predicted limit, also if it had already shown a bound. One of 64 KB raised the window to 9.8 MB, where blocks carry 300 KB | Only a block that shows no bound doubles it |
| The entry validator [forwarded and repeated its whole backlog](bug-successive-bursts-expire.md) | Flow control |

Each row of these simulated runs includes the ones above it:

| Change | Seeds with an expiry | Seeds in which a light client is refused | Its p99, median |
|---|---|---|---|
| None | 12 of 12 | 0 of 12 | 7.3 s |
| The bound | 1 of 12 | 8 of 12 | 7.2 s |
| The ranking | 1 of 24 | 0 of 12 | 2.1 s |
| The prediction | 0 of 24 | 0 of 8 | 2.1 s |
| Flow control | 0 of 24 | 0 of 12 | 2.0 s |

**Tried in vain.** With 1/n of the measured bound, a light client was refused in 4 of 6 seeds. Without any measured bound, a large transaction was refused in 1 of 12.
Ranking by the whole size measured the same, but lets small transactions keep a large one out of the shared half for good.

**A bug of the ranking.** An independent test of these fixes, by a model, found that a light client's 64 KiB then waited 14 to 24 s instead of 1.2 s. The equal part counted the flows of all
senders, and so exceeded the share of a sender with many. It is now half of a flow's least part of its own sender's share.
`large_transaction_does_not_wait_for_the_backlog_of_many_clients` took 24 s, and takes up to 1.9 s in 6 seeds. Adding the oldest transaction to each batch did not help, since the proposer passed it over.

**Cost.** With lifetimes above 16 s, many clients at one validator get 429 at a smaller backlog. The slowest transaction of the test still waits up to 50 s of its 60 s.

**Open.** If the second overload has a lifetime of 6 s, some of its own transactions expire in 7 of 24 seeds, as [at the start of any overload](bug-admission-refuses-load-that-fits.md).
With blocks every 2 s and lifetimes of 30 and 15 s, five expired in 1 of 16 seeds of a prototype of these fixes.

**Tests.** `overload_that_moves_to_other_validators_lets_no_transaction_expire` and `light_client_is_served_beside_many_heavy_ones` in `crates/sim/tests/simulator/admission.rs`,
and `large_transaction_waits_for_one_equal_part_of_small_ones`.

**Latency beside large transactions.** An independent test of admission, by a model, ran a light client beside three that overload links of 20 Mbit/s with 64 KiB transactions.
Its median is 5 to 7 s, against 8.2 s in one run of 0.3.0, and none is refused or expires. It was 1.2 s before large transactions were ranked within their sender's share.
The likely cause is that `unit_bytes` omits the sender's own weight. No change was tried.
