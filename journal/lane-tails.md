# The tail of a lane

**A source of batches also offers its latest entries to the next proposer, which restores late batches from them and takes the rest inline.**
That removes most missed slots in the simulator. On machines it gains at the median below the peak, and nothing at p99 or at the peak. Telling a busy host from a queue failed.

## The problem

Above 1,500 transactions a second, a wallet's p99 was 1,390 ms against 950 with 0.4.0. The new [metrics](../docs/monitoring.md#lanes) showed two causes on 24 machines with 1,000 validators:

| Load | Missed slots for each transaction | Limited batches |
|---|---|---|
| 1,000, in offers | 0.01 | |
| 3,000 | 0.46 to 0.57 | 0 to 12% |
| 10,000 | 0.7 to 1.16 | 17 to 65% |
| 25,000 | 1.5 to 2.5 | 65 to 92% |

The first repeats in `tiercert-sim compare shared-hosts`, whose hosts pause for 10 to 50% of the time. There the guessed lead varied between 20 and 300 ms from batch to batch.

## Options

Each cell has the round and the transaction at p50/p99 in ms, on 108 validators. The simulator is deterministic, so each is one run of seed 1. No other seed was run.

| Step, each with those above it | 3,000 a second | 10,000 | 25,000 |
|---|---|---|---|
| Before | 379/466, 875/1,416 | 383/463, 788/1,434 | 403/468, 794/1,393 |
| The tail goes inline, up to 192 KB, and restores late batches | 397/464, 648/942 | 410/485, 677/997 | 447/613, 719/1,138 |
| **A fixed lead of 50 to 80 ms, and no inline tail at the peak** | 397/471, 641/934 | 416/487, 682/1,013 | 425/498, 717/1,018 |
| The final code, which has other changes to the round too | 386/452, 636/928 | 410/473, 671/990 | 414/476, 707/1,015 |
| Not kept: a lead of 80 ms at the peak | | | 407/483, 723/1,163 |

So the round pays about 20 to 30 ms. A lane sends one batch in a slot up to 10,000 a second, where it sent 1.2 to 1.8.

| Rejected | Result |
|---|---|
| The inline tail alone, as the review proposed, on 180 validators | Enough at 3,000: 876/1,427 became 647/963. At 10,000 the p99 stayed at 1,189, and at the peak at 1,527, with a round of 462 instead of 399. A late batch exceeds what a proposal carries quickly |
| There, no longer lead than before; 80 ms more instead of 40 | At 3,000, rounds of 416 and 398 against 397. So the batch needs a head start on the proposal |
| One batch in a slot at the peak | 109 messages instead of 151, and 38 ms of CPU time instead of 43. But rounds of 519 instead of 453, and a p99 of 1,426 |
| Only offers at 3,000 | The same figures as with tails, in a run of 8 s whose sources still sent batches. So it shows nothing |
| Smaller, more frequent batches | Not built. On machines the messages of batches already double the CPU time |
| The stripes directly to the proposer | Not built. They would miss the detour between regions, and a source that pauses would still lose the whole batch |
| Tails on any link | At a fifth of 100 Mbit/s, rounds of 416/531 instead of 321/351. So they need a link of five times the load, by the upper quartile of the stripes' rates |
| Tails from the start of a load | A policer looks fast until its bucket is empty: rounds of 8 to 17 s instead of 3.4. So the blocks must first have carried the load |
| Tails beside a region that lags | A validator on a link of twice the load never caught up, even without inline tails. So a third of each region must be active, and acknowledge batches within about a second. With only that, it caught up and fell behind again. So tails also pause for a minute after a region was inactive, and twice as long after each relapse. Such a region can still relapse when a pause ends |

The base of a tail names a batch in place of a block. A proposer of 0.5.0 finds no such block and ignores the offer, so the protocol's version stays. That follows from the code: no mixed cluster was run.

**A mistake.** The first build reordered up to 46 transactions in a run. After a change of the source, one lane had a transaction in its tail, and the other in a batch with its successor. The inline
copy was kept, and inline transactions follow all batches. The copy in a batch now wins. Only `compare` showed it, and no test is aimed at it.

## Bursts

An idle lane restarted with 128 KB. It now keeps the bytes in flight that a quorum has acknowledged in time, halved every 30 s. In `traffic-bursts`, the median fell from 1,312 to 834 ms by that alone, in a shorter run.
With the final code it has 754/837 instead of 1,312/1,833, and `traffic-bursts-peak` 1,337/2,336 instead of 1,753/2,831. A lane's first burst gains nothing.

## Busy hosts still limit a lane

The attempt: late acknowledgements limit a lane only while its window also holds a batch back, or if they are 300 ms late. A fifth of 100 Mbit/s at one validator was then never limited, and its median fell from 1,140 to 1,004 ms.
But an overload is noticed later: `first_full_blocks_do_not_stall_links_of_5_mbit_s` had a round of 2,012 ms, with and without tails. On machines, 40 to 80% of the batches at the peak stayed limited,
and 5% of the load was refused, where 0.5.0 refused none. That build had other changes too. The rule was removed.

No case of the simulator is limited by its hosts alone, even with pauses of 60%, so no test shows this.

## On machines

One run each, with that rule, before the last three conditions on tails, and with other changes. The worst host lost 38 to 61% of its time.

| Load | Transaction p50/p99, ms | 0.5.0 | Missed slots for each transaction |
|---|---|---|---|
| 3,000 | 814/1,673 | 1,086/1,504 | 0.18 |
| 10,000 | 855/1,517 | Not run | 0.25 to 0.3 |
| 25,000 | A median of 2,257 and 1,811 | 1,574/3,112 | 1.1 to 1.7 |

The remaining misses are not traced. One limited batch of any lane stops all tails for 2 s, which may explain them. The next attempt: let an unlimited lane keep its tail, and check it behind policers.
At the peak a quorum acknowledges after 0.5 to 1.5 s, since the hosts lack CPU time.

## The preference for offers

`prefers_offers` read `validator_count`, so no small seed ran it. It now reads `rule_size`. The 450 seeds of the campaign that the tests run passed with that, so there was no failure to trace.

## Tests

In `crates/sim/tests/simulator/lanes.rs`: `late_batches_on_pausing_hosts_cost_few_transactions_a_slot` has 21 missed slots for 100 transactions without tails, against a limit of 8.
`burst_starts_with_the_window_that_the_previous_one_has_proved` fails without that window. `transactions_of_a_client_keep_their_order_when_the_batch_before_a_tail_is_lost` guards the order.
