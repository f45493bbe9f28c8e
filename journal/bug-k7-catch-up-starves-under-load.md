# A catch-up starved on a slow link

**Found by** the simulator's seeds 41018928 and 77309831, and on real processes by an independent test of the project's history, by a model.

**Symptom.** On a link of 5 Mbit/s with 1.2 Mbit/s of payload, a validator was still behind 120 s after an outage of 20 s. In the seeds, on idle links of
100 kB/s, it missed the limit on the time of a catch-up.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| Live blocks were discarded and fetched again, over TCP, behind further live blocks | They are [kept](bug-distant-validator-never-rejoins.md), and stored blocks [have their own rate](bug-region-never-catches-up.md) |
| Relays sent live blocks at the rate of the median peer. Most of each burst overflowed the slow link's queue, so the gap closed and the validator still lost every other block | Bulk messages to a peer that is far slower than the median, and loses them, are paced at half of its link |
| Both seeds: the first request asked for 3 MiB, which is 30 s of such a link, and became overdue before its first block. An answer cannot be cancelled, so its heights came twice. In the second seed, further requests to the peer of the same host queued behind it | Requests start at 4 blocks, double after a quick answer, and halve after a slow one or a timeout. An overdue request counts again once other peers prove no faster |

**Tests.** `validator_catches_up_on_a_link_of_five_times_the_payload_rate` and `few_blocks_are_fetched_twice_on_slow_links`. The campaign's requirement on
catch-up no longer drains the pool first.

**Cost.** A catch-up takes up to four more round trips to reach full requests. Below the documented sizing it may still not end: in the simulator,
a link of 2.5 times the payload rate did not suffice.
