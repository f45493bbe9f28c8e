# Three data paths in the simulator

**The lanes (B) won, and were then redesigned: [lanes-redesign.md](lanes-redesign.md) has their present state.** This entry describes their
first version, which is that of commit eafef87. It doubled the payload of a limited link and kept each client's order. It cost more CPU, and was
worse than today's path when relays withhold or links lose their rate. Feedback alone (A) gains no throughput, but handled one slow link or disk best.

## Problem

Today one proposer sends the whole body within the round, and estimates choose its size. Payload is a quarter of a limited link.
Behind one slow link, a slow disk or a policer, rounds take many seconds.

## The designs

The parameter `data_path` selects one.

**A, `DataPath::Feedback`** (`data/feedback.rs`). The next limit is the last block's size times 475 ms over the duration of its view.
That replaces the fitted rate and the limits from stripe spacing, the own uplink and disk rates. Admission, offers, the stall rule and
the catch-up limit remain.

**B, `DataPath::Lanes`** (`data/lanes`).

1. Each region has a *source* and two standbys. An entry validator sends straight to its source, within a window.
2. The source signs a batch when 192 KiB wait, and one in time for each proposer. Batches use the code for stripes and repairs of blocks.
3. Validators acknowledge to the source. Its unacknowledged bytes stay within 32 KiB plus those acknowledged in the last 500 ms,
   and an idle lane has 192 KiB. Below 96 KiB nobody acknowledges, since finality does.
4. A lane whose acknowledgements take over 350 ms is *limited*: proposers take only what a quorum holds.
5. The proposal's body is a *cut*: a list of index ranges of batches. Voters build the body, and compare it with the header.
6. An entry validator admits what its lane took from it in the last 2.5 s. After a timeout it sends everything again, in order, to
   the next source.

The cut names ranges instead of one tip for each lane. So metadata, storage, validity and catch-up are unchanged, no lane state must
survive a restart, and a faulty source cannot affect safety.

## Results

    DATA_PATH=lanes tiercert-sim --threads 6 compare    # or estimates, or feedback

A case has 24 validators in three regions, or 120 if its name says so. It measures 20 s after a warm-up of 6 s.
`crates/sim/src/comparison/cases.rs` defines the cases, and `figures.rs` the columns. A round ends at the slowest correct validator.
Refused, expired and reordered include the warm-up. Messages and CPU are for each validator and block, and CPU is the simulator's
price list, which omits building a block from batches.

**These are one seed each, and a p99 of 40 rounds is the slowest one.** The congested cases are chaotic: commits that left today's data
path alone moved its `policers` round from 3126/7314 to 2185/5311. Nothing here ran on real processes.

| Case | Design | Round p50/p99, ms | At the median validator | Slowest warm-up round | Transaction p50/p99, ms | Refused | Expired | Reordered | Link share | Messages | CPU ms |
|---|---|---|---|---|---|---|---|---|---|---|---|
| ordinary | Today | 337/340 | 256/319 | 339 | 580/876 | 0.0% | 0 | 297 | 0.2% | 98 | 25.2 |
| | A | 337/339 | 256/318 | 339 | 580/877 | 0.0% | 0 | 304 | 0.2% | 98 | 25.1 |
| | B | 331/334 | 251/312 | 334 | 590/885 | 0.0% | 0 | 0 | 0.2% | 151 | 32.4 |
| ordinary-120 | Today | 344/348 | 264/326 | 348 | 593/899 | 0.0% | 0 | 16 | 0.2% | 58 | 16.1 |
| | A | 345/349 | 264/325 | 347 | 594/900 | 0.0% | 0 | 13 | 0.2% | 58 | 16.1 |
| | B | 337/342 | 257/318 | 340 | 601/890 | 0.0% | 0 | 0 | 0.2% | 76 | 19.0 |
| rate-10000 | Today | 351/354 | 271/332 | 360 | 596/892 | 0.0% | 0 | 445 | 2.0% | 154 | 55.5 |
| | A | 351/354 | 271/332 | 368 | 596/892 | 1.3% | 0 | 511 | 2.0% | 154 | 55.4 |
| | B | 332/335 | 252/312 | 334 | 630/950 | 0.0% | 0 | 0 | 2.0% | 338 | 76.6 |
| rate-25000 | Today | 368/372 | 291/349 | 394 | 616/910 | 0.2% | 0 | 454 | 5.0% | 200 | 74.5 |
| | A | 368/372 | 291/350 | 403 | 616/910 | 4.1% | 0 | 485 | 5.0% | 200 | 74.4 |
| | B | 333/336 | 253/315 | 339 | 590/885 | 0.0% | 0 | 0 | 5.0% | 498 | 109.2 |
| rate-25000-120 | Today | 402/413 | 326/391 | 450 | 649/955 | 0.1% | 0 | 760 | 5.0% | 126 | 41.7 |
| | A | 403/411 | 324/389 | 465 | 649/953 | 3.6% | 0 | 893 | 5.0% | 126 | 41.6 |
| | B | 341/345 | 260/323 | 349 | 615/1565 | 0.0% | 0 | 0 | 5.0% | 452 | 86.9 |
| fitting-100-mbit | Today | 494/508 | 449/487 | 549 | 762/1063 | 0.0% | 0 | 374 | 20.0% | 155 | - |
| | A | 496/514 | 452/481 | 636 | 762/1060 | 1.4% | 0 | 508 | 20.1% | 153 | - |
| | B | 333/417 | 272/406 | 396 | 714/1112 | 0.0% | 0 | 0 | 20.0% | 323 | - |
| overload-20-mbit | Today | 650/875 | 592/804 | 860 | 2481/3469 | 76.1% | 0 | 695 | 23.7% | 137 | - |
| | A | 818/1104 | 761/1034 | 1045 | 2847/4080 | 74.1% | 0 | 679 | 25.8% | 140 | - |
| | B | 643/1170 | 559/1134 | 542 | 2423/3714 | 46.1% | 0 | 0 | 51.5% | 290 | - |
| overload-100-mbit | Today | 676/849 | 621/797 | 825 | 2537/3507 | 72.3% | 0 | 940 | 26.6% | 174 | - |
| | A | 769/986 | 710/931 | 716 | 2924/5057 | 73.2% | 0 | 1021 | 26.8% | 179 | - |
| | B | 432/519 | 359/439 | 466 | 2248/4357 | 35.7% | 0 | 0 | 63.0% | 355 | - |
| overload-uplinks-120 | Today | 647/733 | 603/709 | 715 | 2929/3854 | 81.2% | 0 | 1378 | 18.1% | 91 | 24.2 |
| | A | 966/1154 | 933/1131 | 756 | 3189/4413 | 79.2% | 0 | 1624 | 19.9% | 97 | 25.5 |
| | B | 347/379 | 266/330 | 349 | 2483/6638 | 56.5% | 0 | 0 | 39.9% | 191 | 42.9 |
| loss-fitting | Today | 456/633 | 396/627 | 580 | 722/1047 | 0.0% | 0 | 3 | 10.0% | 105 | - |
| | A | 456/581 | 393/513 | 596 | 722/1017 | 0.0% | 0 | 4 | 10.1% | 103 | - |
| | B | 340/430 | 262/361 | 421 | 728/1232 | 0.0% | 0 | 0 | 10.1% | 140 | - |
| loss-overload | Today | 657/926 | 600/869 | 741 | 2459/3514 | 76.0% | 0 | 696 | 23.5% | 139 | - |
| | A | 957/1386 | 882/1341 | 973 | 2921/4470 | 74.3% | 0 | 716 | 25.4% | 143 | - |
| | B | 489/901 | 425/871 | 504 | 2367/3520 | 48.1% | 0 | 0 | 49.8% | 261 | - |
| policers | Today | 2185/5311 | 1352/2894 | 3488 | 7588/16055 | 70.9% | 1451 | 314 | 12.2% | 276 | - |
| | A | 3102/6681 | 943/2933 | 8181 | 10617/15741 | 71.8% | 144 | 565 | 18.5% | 205 | - |
| | B | 3611/6400 | 1103/2380 | 3575 | 5400/15008 | 72.8% | 135 | 0 | 16.9% | 294 | - |
| slow-link | Today | 3987/7487 | 3939/7439 | 4426 | 17314/21931 | 72.6% | 3249 | 104 | 21.2% | 299 | - |
| | A | 839/1766 | 771/1756 | 2158 | 4882/9054 | 83.9% | 0 | 379 | 31.0% | 104 | - |
| | B | 814/2462 | 792/2382 | 3197 | 4552/16039 | 86.7% | 131 | 0 | 22.6% | 178 | - |
| slow-disk | Today | 2863/7095 | 2842/7074 | 8595 | 4432/9026 | 62.1% | 0 | 125 | 0.8% | 218 | 50.4 |
| | A | 670/942 | 648/921 | 782 | 2452/3201 | 67.8% | 0 | 543 | 0.6% | 85 | 21.4 |
| | B | 490/4778 | 469/4756 | 9275 | 3111/9048 | 74.9% | 0 | 0 | 0.5% | 146 | 28.9 |
| capacity-drop | Today | 1603/6867 | 1549/6763 | 763 | 12894/16081 | 77.5% | 1785 | 222 | 10.9% | 222 | - |
| | A | 1254/3754 | 1208/3702 | 3592 | 10700/15807 | 77.6% | 2165 | 162 | 4.8% | 191 | - |
| | B | 20330/29830 | 2301/7412 | 461 | 14592/17215 | 63.0% | 2398 | 2 | 28.9% | 309 | - |
| frozen-region | Today | 527/1242 | 484/1197 | 453 | 837/1825 | 0.6% | 0 | 185 | 5.0% | 165 | 46.3 |
| | A | 527/1245 | 485/1202 | 423 | 837/1821 | 4.1% | 0 | 277 | 5.0% | 165 | 46.3 |
| | B | 480/1088 | 438/1046 | 395 | 778/1434 | 0.0% | 0 | 0 | 5.0% | 558 | 90.4 |
| faulty-withholding | Today | 941/1360 | 893/1316 | 357 | 1113/1920 | 0.0% | 0 | 172 | 1.9% | 177 | 46.2 |
| | A | 948/1357 | 902/1317 | 371 | 1125/2004 | 1.2% | 0 | 283 | 1.9% | 179 | 46.4 |
| | B | 334/1049 | 254/1006 | 334 | 1271/4004 | 15.6% | 0 | 0 | 1.5% | 260 | 55.6 |
| faulty-equivocating | Today | 348/832 | 320/750 | 357 | 707/2580 | 0.0% | 0 | 368 | 2.0% | 177 | 45.6 |
| | A | 344/841 | 319/759 | 371 | 701/2617 | 1.2% | 0 | 404 | 2.0% | 181 | 46.8 |
| | B | 325/799 | 302/718 | 334 | 650/1268 | 0.0% | 0 | 0 | 2.0% | 369 | 69.3 |
| faulty-late-blocks | Today | 365/980 | 336/960 | 357 | 812/2535 | 0.0% | 0 | 402 | 2.0% | 135 | 37.3 |
| | A | 366/981 | 334/959 | 371 | 816/2625 | 1.2% | 0 | 460 | 2.0% | 135 | 37.3 |
| | B | 334/944 | 312/923 | 334 | 748/1936 | 0.0% | 0 | 0 | 2.0% | 322 | 61.6 |

| Goal | B |
|---|---|
| Payload is 60% of a link | 63% at 100 Mbit/s, 51% at 20, and 40% with 120 validators |
| The ordinary transaction p99 stays within 3% | Met: 1% more, or 1% less with 120 validators |
| No more CPU at the ordinary load | **Missed:** 29% more, or 18% with 120 validators |
| 25,000 a second without refusal, also when a region freezes | Met. With 120 validators the transaction p99 is 1.6 s against 1.0 |
| Rounds of 1 s behind a slow link, a slow disk or policers | **Missed:** 2.5, 4.8 and 6.4 s |
| A client's order on a healthy chain | Met. Two transactions were reordered in `capacity-drop` |

## What failed

| Attempt | Result | Change |
|---|---|---|
| A window of 750 ms, as in a model without packets | Congestion collapse: `loss-overload` had rounds of 3733/8695 and a share of 31%. Repairs grew to two thirds of the regular stripes, and catch-up added whole blocks | 500 ms alone gave 478/545 and 51% |
| Leaving a source that the failure detector avoids | Under congestion, sources changed at once. Each change sent the backlog again, into a fresh window: `policers` had a share of 7%, and `capacity-drop` of 0 to 16% | Only a timeout, a refused connection or a withheld batch changes the source |
| Repairing batches on the timers of blocks | Queued stripes were requested too. In `capacity-drop`, repairs were up to three times the regular stripes | A duplicate delays later requests. With the previous row and a smaller first burst, both shares were 31%. The three were not measured apart |
| Counting repaired stripes as duplicates, up to 2 s | `faulty-withholding` refused 64%, against 1.5% in the first version | Only regular stripes count, up to 1 s: 18% |
| Limiting a lane whenever its window is full | Bursts filled it on idle links: `rate-10000` had transactions of 839/1319 | Only late acknowledgements limit it: 630/950. `capacity-drop` went from 4155/11705 to 20330/29830, and from 3144/7574 to 2301/7412 at the median validator |

## What the first version left open

The tests of `admission`, `censorship`, `epochs`, `faulty_load`, `overload`, `packets`, `shared_links` and `slow_links` ran once with
`DATA_PATH=lanes`, before the last change above, and without three searches over many seeds. Of 97, 72 passed, some of them as expected
failures. Two more are expected failures that B fixes: a faulty region's reports, and one slow link among seven validators. One tests
offers, which B lacks. The other 22 miss a limit. None broke a safety check. The causes below are inferred, not confirmed.

| Open problem | Evidence | Next step |
|---|---|---|
| Batches are not stored, so a voter syncs the whole block within the round. Acknowledgements are only paced by the measured disk rate | `slow-disk`, two tests of `admission` | Log batches and acknowledge synced ones, or bound the cut with A's feedback |
| A window cannot tell repairs from queueing, so silent relays shrink it | `faulty-withholding`, three tests of `faulty_load` | Add the shortest recent acknowledgement time to the horizon, instead of a fixed round trip |
| `submit` answers at once, so the first burst is still a guess | Refusals or expiry in nine tests | Answer once the source has reserved space |
| A region that no quorum needs lags without bound, and then fetches whole blocks beside the batches | `capacity-drop`, tests of `slow_links`, `packets` and `shared_links`. When the quorum then needed it, no block was final in the 15 s measured | A cap on the rate, and catch-up that uses held batches |
| Three batches and a cut take four trees | The CPU column | Fewer stripes and announcements for small batches, and inline bodies at low load |
| Transactions and acknowledgements go straight to a source | Not measured above 120 validators | Pass both through the combiners |
| A source can sign two batches, report a false tip, serve one proposer only, flood its lane or take transactions slowly | Only crashed, frozen and withholding sources were tested | Add these tactics to the adversary, and inline space against censorship |
