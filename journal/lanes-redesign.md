# The second version of the lanes

**Keep the lanes selectable, and off by default.** They now cost nothing at the ordinary load, and keep rounds under 600 ms behind one slow link
or disk. Ten tests still miss a limit with them, so the estimates stay. A chain with an application uses the lanes in any case.
[docs/lanes.md](../docs/lanes.md) describes the result, and [data-path-designs.md](data-path-designs.md) the first version.

## Problem

With the first version, 22 of 95 tests of load failed. It cost 28% more CPU at the ordinary load, and rounds took 30 s after a loss
of capacity. One lost message between an entry validator and its source could reorder a client's transactions.

## Changes

The figures are from the simulator, with one seed. Most builds had several changes, so each gain is attributed by traces, and was not measured alone.

| Change | Cause that it removes | Effect |
|---|---|---|
| A source offers a small load to the next proposer | Three batches and a cut take four trees of stripes | CPU at the ordinary load from 32.4 to 25.2 ms, as today |
| An explicit window, scaled by target over round trip, and no batch behind an overdue one | The old window was "the bytes acknowledged in the last 500 ms". Cumulative acknowledgements arrive in bursts, so each burst released a whole window, however late. A trace showed 130 KB in flight at round trips of 2 s | `overload-100-mbit` from 442/4367 to 438/461 |
| The round trip of idle links includes what validators report of waits for repairs, unless they see duplicates | Silent relays looked like queueing | Under withholding, traces show the lane of a correct source unlimited at round trips of 400 ms |
| A lane's target grows with the square root of the mean rate over its own | A fast region's lane took 900 KB/s through a slow region's relays, and left that region's lane 80 | With a smaller least burst, `blocks_follow_a_slow_region_that_every_quorum_needs` passes |
| Timeouts of entry validators grow with the age of the duplicates that they see | After a loss of capacity nearly all left their sources within 1 s, and ten lanes carried the backlog again | With the later changes, `capacity-drop` from 8911/16411 to 2151/3421 |
| A claimed limit counts only while the lane has open batches | A source that passed nothing on was left only after 9 s | With the window, `faulty-withholding` refuses 5.5% instead of 25% |
| The closing batch leaves three spreads early, and one small batch follows | It reached the proposer late, and then several tiny ones left | With the later changes, transactions of `rate-25000` from 646/1280 to 603/895 |
| A batch has at most half of its lane's part of a block, three blocks are open, full blocks hardly count for a timeout, and all lanes send at most 1.1 blocks in a slot | `max_block_bytes` capped the mean rate, but the lanes sent four blocks at once, and entry validators left working sources | The slow region's slowest round under a cap from 8.3 s to under 1.5 s. The test also passes without the last rule |
| Settled batches are evicted, and no longer count against new ones | With blocks every 100 ms they filled the memory, and validators refused open batches | That chain carried 0.5 of 2 MB/s, and now over 1.5 |
| Numbered streams, receipts, acknowledgements through combiners, evidence of equivocation, and exclusion of a lane that costs a view | Lost messages, frozen and faulty sources, and 1,000 connections at each source | `lanes.rs` tests each. Without the defences, the tests of reordering and of a lost message fail, equivocation halts finality, and false tips cost 18 of 40 slots |

## Results

    DATA_PATH=lanes tiercert-sim compare

The cases and today's figures are those of the first entry. No transaction was reordered.

| Case | Round p50/p99, ms | Slowest warm-up round | Transaction p50/p99, ms | Refused | Expired | Link share | Messages | CPU ms |
|---|---|---|---|---|---|---|---|---|
| ordinary | 337/340 | 339 | 583/879 | 0.0% | 0 | 0.2% | 98 | 25.2 |
| ordinary-120 | 345/348 | 348 | 594/894 | 0.0% | 0 | 0.2% | 58 | 16.2 |
| rate-10000 | 332/335 | 334 | 604/900 | 0.0% | 0 | 2.0% | 207 | 60.3 |
| rate-25000 | 333/336 | 336 | 603/895 | 0.0% | 0 | 5.0% | 242 | 77.4 |
| rate-25000-120 | 339/347 | 342 | 621/1127 | 0.0% | 0 | 5.0% | 204 | 52.8 |
| fitting-100-mbit | 322/343 | 433 | 648/953 | 0.0% | 0 | 20.0% | 232 | - |
| overload-20-mbit | 487/533 | 578 | 3014/3907 | 41.9% | 0 | 55.4% | 241 | - |
| overload-100-mbit | 427/478 | 567 | 3033/4288 | 40.3% | 0 | 56.9% | 250 | - |
| overload-uplinks-120 | 347/460 | 489 | 3183/5382 | 49.7% | 0 | 45.3% | 214 | 47.5 |
| loss-fitting | 345/392 | 911 | 659/985 | 0.0% | 0 | 10.0% | 185 | - |
| loss-overload | 485/552 | 574 | 3001/3971 | 43.6% | 0 | 54.2% | 237 | - |
| policers | 717/2217 | 1134 | 3217/11289 | 63.3% | 103 | 29.8% | 295 | - |
| slow-link | 384/569 | 2047 | 4018/10570 | 88.3% | 151 | 21.4% | 186 | - |
| slow-disk | 412/561 | 2478 | 3151/9953 | 81.0% | 208 | 0.3% | 191 | 35.3 |
| capacity-drop | 2151/3421 | 417 | 12744/16733 | 68.8% | 1172 | 32.2% | 397 | - |
| frozen-region | 478/1089 | 394 | 793/1574 | 0.0% | 0 | 5.0% | 298 | 60.2 |
| faulty-withholding | 525/1170 | 335 | 1253/5523 | 4.4% | 0 | 1.8% | 214 | 50.7 |
| faulty-equivocating | 325/797 | 335 | 648/1214 | 0.0% | 0 | 2.0% | 251 | 53.8 |
| faulty-late-blocks | 334/945 | 335 | 755/1870 | 0.0% | 0 | 2.0% | 205 | 46.0 |

| Goal | Result |
|---|---|
| No more CPU at the ordinary load, and a transaction p99 within 3% | Met |
| Payload is 60% of a link | **Missed:** 57% at 100 Mbit/s, where the first version had 63%, and 55% at 20, where it had 51% |
| Rounds of 1 s behind a slow link, a slow disk or policers | Met for the first two, after a first round of up to 2.5 s. **Missed** behind policers: 2.2 s |
| 25,000 a second without refusal, and no round over 1.5 s when a region freezes | Met |
| The pause when a quorum suddenly needs a lagging region | 67 s, after 20 s of 2.6 MB/s on its links of 10 Mbit/s. At most 3 s with `max_block_bytes` of 192 KiB |

On real processes, both paths ran alternately from one build of the dev profile, at about commit 48438dc. Other work kept the 32 cores
saturated, at a load average of 120 or more, so only the comparison means anything. Each run measured 10 s, or 15 s in the last row.

| Case | Lanes | Estimates |
|---|---|---|
| 6 validators, 25,000 a second in batches, one run | Full 416/483 ms, none refused | 472/547, none refused |
| 60,000 a second, three runs | Full p99 871, 851 and 846 ms, none refused | 1,120, 1,371 and 1,406 ms, with 0, 35 and 31% refused |
| 12 validators on overloaded emulated links of 20 Mbit/s, one run | 7.2 Mbit/s of payload, full 637/787 ms | 3.9 Mbit/s, 805/1,017 ms |

## Tests that fail with `DATA_PATH=lanes`

No single run covered the whole target. The modules of load, `catch_up`, `epochs`, `executions`, `parameters`, `system_data`, those from `readiness` on, and 300 seeds of the
random campaign ran with the final code or one that differs only in details. The other modules up to `pacemaker` ran with an earlier build. Not run were
`forced_handover`, the rest of `seeds`, three searches over many seeds, and two tests of `timing`.

| Test | Miss | Cause |
|---|---|---|
| `slow_links::slow_region_that_no_quorum_needs_keeps_up` | Rounds of 32 s | By design. It passes under a cap, as `lanes::slow_region_keeps_up_under_a_cap_on_the_rate_of_the_chain` |
| `slow_links::finality_survives_the_loss_of_a_region_only_if_proposers_follow_a_slow_one` | No block in 15 s | By design: proposers ignore `BlockLimit` |
| `catch_up::region_that_is_slower_than_the_chain_catches_up_under_smaller_blocks`, `packets::region_does_not_fall_further_behind_with_udp_blocked_and_1_percent_loss` | No catch-up in time; 52 heights behind, against 40 | Proposers ignore `CatchUpLimit`. Not traced |
| `catch_up::restart_at_the_peak_load_does_not_limit_the_blocks`, `one_slow_sample_of_a_catch_up_does_not_limit_the_blocks` | Not ready after 20 s, or 38 | A trace of the first shows it 5 s behind after 19 s. It fetches whole blocks whose batches it has already received and dropped. Less parity did not suffice. Next: keep the batches and cuts during a catch-up |
| `admission::overload_costs_no_finality_on_random_links_and_paths` | A round of 5.8 s in 1 of 12 seeds | Traced: one validator lags while the quorum does not. Only the quorum sets the pace |
| `overload::slow_proposers_do_not_shrink_the_blocks_of_the_others` | 22 refusals in 1 of 4 seeds | Traced: a fixed delay of 240 ms counts as queueing, so round trips stay at 408 ms and the window near the load. Next: raise the base when a smaller window does not shorten the round trip |
| `faulty_load::slow_hosts_cause_no_refusal_and_few_repetitions` | 713 refusals | Traced: late views turn offers into batches, which cost more CPU, and late acknowledgements keep the lanes limited. Next: stay with offers while the delay is in the processors |
| `slow_links::first_full_blocks_do_not_stall_links_of_5_mbit_s` | 42 transactions expire in 1 of 2 seeds. The rounds hold | In an earlier trace, the lanes carried 140 KB/s, and the backlog was several times what they took in 3 s |

Three more fail because they measure only the old mechanism: `dissemination::peak_load_fits_links_of_100_mbit_s` and
`slow_links_do_not_multiply_the_bytes_of_a_block` count only the stripes of proposals, and `faulty_load::forwarders_repeat_their_offers_as_soon_as_the_proposal_is_overdue`
looks for the old offers. Tests that count or inject `Message::Transactions`, `BlockLimit` or `DiskRate` pass without testing anything, and need
counterparts before the estimates go. The lanes also lack the budget that drops a peer's useless transactions unread.

Three known issues of `slow_links` pass: one slow link, one slow disk in a large quorum, and a faulty region's reports. Three expected failures of
`drain_links` did not fail with the earlier build, which was not traced.

## Not built

| Idea | Reason |
|---|---|
| Answering 202 only once the source has reserved space | `submit` answers at once in the node and the simulator. Tests demand both that an idle validator accepts 3.3 MB and that a burst on slow links does not expire, which only a deferred answer can meet |
| Bounding the cut by A's feedback | Acknowledgements that follow the disk's rate were enough for the slow disk |
| Transactions through combiners | Each validator keeps one connection to its source, in its own region. That was not measured above 120 validators |
| Counting stored blocks against the send window of a region | A simulation of 22 validators on 30 Mbit/s, of which f return after 25 s, did not show the starvation: the slowest round took 1,237 ms today, and 729 with lanes |
