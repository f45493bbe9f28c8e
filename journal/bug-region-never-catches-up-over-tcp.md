# With UDP blocked, a region never caught up

**Found by** an independent review of the [fix for datagrams](bug-region-never-catches-up.md), by a model.

**Symptom.** With 0.1% packet loss and 2.6 MB/s of payload, a region that was down for 20 s gained 17 heights in 90 s, while the chain added 170.
One more failure would have halted finality.

**Cause.** Its four TCP connections carry about 1.2 MB/s, less than the live blocks alone, and stored blocks wait behind those. Proposers should have
followed the region, but it reports the spacing of stripes. TCP delivers those in bursts after each loss, so it asked for blocks of 0.4 to 2 MB.

**Fix.** A validator also compares its heights with the chain's. If it gains too little, it asks for the smallest blocks until it has caught up, and then for half of
the size that it could not follow. That limit grows slowly, and halves at the next slow catch-up. The rules for a region's reports apply, so faulty validators gain no power.
A catch-up that gains nothing for 30 s stops asking, since a hung disk or a cut link would otherwise limit the chain for good.

**Not built.** More TCP connections for each peer would raise the rate, but the transport treats a second connection as a replacement or a duplicate key.
A share of the link for stored blocks would not help, since the live blocks alone exceed it.

**Tests.** `region_that_is_slower_than_the_chain_catches_up_under_smaller_blocks`, and `region_that_catches_up_quickly_or_not_at_all_does_not_limit_the_load`.

**Cost.** A tenth of the peak load during such a catch-up, and less than the peak for a minute or more afterwards. One new peer message.

**Open.** The catch-up takes 73 s in the median and 79 s at worst of four seeds, against 8 s with datagrams. The 20 s of
`region_catches_up_at_the_peak_load_with_udp_blocked` need twice what these connections carry, so that test is an expected failure.
A region with under a tenth of the validators limits no block, and may still not catch up.
With 1% loss, TCP carries less than the smallest limit of 128 KiB a block. On real processes under the ordinary load, the validator at first gained 101 heights in 175 s,
while the chain added 350. `region_catches_up_at_the_ordinary_load_with_udp_blocked_and_heavy_loss` is an expected failure.

**Why both tests stay open.** With cubic's decrease to 70%, a connection carries about 1.68 segments / sqrt(loss) in a round trip. The tests have segments of 1,428 bytes,
two peers at 160 ms and two at 300 ms.

| Test | The four connections | The test needs, without any redundancy |
|---|---|---|
| Peak load, 0.1% loss | 1.45 MB/s, once slow start has ended | 52 MB in 20 s, and 2.6 MB/s of new blocks: 5.2 MB/s, or 2.9 with the smallest blocks |
| Ordinary load, 2% loss | 0.33 MB/s | 5 MB in 120 s, and 0.25 MB/s of new blocks: 0.29 MB/s |

The first exceeds the capacity. The second needs 90% of it, while live stripes carry parity and cannot choose their connection, and the sizing asks for five times the payload rate.
Simulated at 2% loss, the 5 MB take 36 s without new blocks, and half the ordinary load already prevented the catch-up: stored blocks waited behind stripes for over a minute.
A fix needs several connections for each peer, or a congestion control that ignores random loss. Neither was built.

**Second fix.** A connection to another region drops its bulk messages once they have overtaken a stored block for 1 s without a pause, until no stored block is queued.
The peer could not use those stripes. A faulty peer can cause that only on its own connection. It costs the repetition of transactions that were offered to that peer.

Four seeds each, under the ordinary load unless stated:

| Rule | Heights behind after 180 s, 1% loss | The same, 2% | Seconds ready of 180, 0.3% | First ready, peak load and 0.1% |
|---|---|---|---|---|
| None | 225 to 265 | 335 to 357 | 130 to 154 | 75 to 130 s |
| Stored blocks overtake stripes older than 2 s | 4 to 10 | 95 to 145 | 54 to 152 | Never, in three seeds |
| They drop such a backlog | 144 to 180 | 217 to 240 | 149 to 163 | 57 to 96 s |
| They drop all stripes at once, also on a link that carries both | 4 to 23 | 96 to 145 | 134 to 177 | 51 to 84 s |
| A prototype of the fix | 9 to 19 | 107 to 162 | 122 to 166 | 63 to 102 s |

On real processes with 1% loss, in one run each on a busy machine, the validator gained 171 heights instead of 57 while the chain added 225. So it still falls behind there, and in the simulator it is
almost never ready. The tests are `region_does_not_fall_further_behind_with_udp_blocked_and_1_percent_loss` and `only_bulk_messages_to_another_region_are_dropped_for_a_starved_stored_block`.

**Further seeds.** At ebe74bb, before the second fix, `region_that_is_slower_than_the_chain_catches_up_under_smaller_blocks` missed its 180 s in 2 of 20 seeds. At 4b0d32f none of 200 seeds does,
those two included: the median is 77 s, and the worst 145 s. The old misses were not traced. In the slowest four of 40 seeds, the blocks were small from the 15th second on, as intended.
The two distant peers often had no request, and the height paused for up to 20 s, which suggests a wait for one answer on a slow connection.
