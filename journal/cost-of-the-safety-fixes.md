# What the safety fixes cost together

**Question.** Do the fixes to submissions, lanes, followers, draining and pruning slow an ordinary day?

**Method.** Release builds of 68e0e4c2 (0.5.0) and cd87abfe ran in turns, three times each, on an otherwise idle AMD EPYC virtual machine with 32 cores. Its host had other
tenants, so each row has the steal time. Neither scenario has a follower or an application.

    tiercert bench run scenarios/zaredo.toml
    tiercert bench run scenarios/zaredo.toml --set validators=300 --set load.transactions_per_second=3000 \
      --set duration_s=20 --set warmup_s=5 --set combine.share_width=5

Every run had share width 5, exit status 0, no violation and no round that timed out. Times are in ms, and the CPU time is for one validator and block.

| 1,000 validators, 119,778 transactions | Steal | Full round, p50 / p99 | Transaction, p50 / p99 | Timeouts | Refusals | CPU |
|---|---|---|---|---|---|---|
| 0.5.0, run 1 | 0.7% | 494 / 663 | 788 / 1,142 | 0 | 0 | 11.86 |
| Fixed, run 1 | 0.0% | 470 / 549 | 750 / 1,057 | 0 | 0 | 11.58 |
| 0.5.0, run 2 | 21.1% | 1,971 / 4,435 | 4,464 / timeout | 26,061 | 12,419 | 15.23 |
| Fixed, run 2 | 12.4% | 1,668 / 2,737 | 3,039 / timeout | 4,867 | 2,753 | 14.87 |
| 0.5.0, run 3 | 2.2% | 492 / 919 | 833 / 1,435 | 0 | 0 | 11.72 |
| Fixed, run 3 | 1.0% | 485 / 1,563 | 816 / 2,541 | 0 | 0 | 11.51 |

| 300 validators, 59,803 transactions | Steal | Full round, p50 / p99 | Transaction, p50 / p99 | Timeouts | Refusals | CPU |
|---|---|---|---|---|---|---|
| 0.5.0, run 1 | 0.0% | 369 / 381 | 667 / 1,323 | 0 | 0 | 19.05 |
| Fixed, run 1 | 0.1% | 369 / 397 | 672 / 1,348 | 0 | 0 | 18.65 |
| 0.5.0, run 2 | 27.2% | 443 / 583 | 894 / 1,613 | 0 | 0 | 25.21 |
| Fixed, run 2 | 0.0% | 370 / 402 | 698 / 1,389 | 0 | 0 | 18.66 |
| 0.5.0, run 3 | 1.4% | 376 / 405 | 681 / 1,359 | 0 | 0 | 19.75 |
| Fixed, run 3 | 0.0% | 365 / 404 | 697 / 1,391 | 0 | 0 | 17.39 |

**Result.** The median round and the CPU time did not rise. The three rows with over 10% of steal time compare nothing.

- At 3,000 a second, a transaction took about 2 to 3% longer than in the two quiet runs of 0.5.0, at the median and at p99. The ranges overlap, so that is not established.
- With 1,000 validators, the p99 follows the host and decides nothing: the fixed build had both the best and the worst of the quiet runs. Its third run has a tail of 1,563 ms
  at 1.0% of steal time. A short burst of that would explain it, but the run is not traced.

**Found on the way.** Once clients refused a genesis that they cannot check, every `bench run` failed, because the harness gave its clients the stripped genesis of the
history's header. They now get the compact one.

## Repeated with 793ed705

That commit has the later fixes of the lanes and of catch-up. The method is the same, and no round or transaction timed out.

| Validators | Build | Steal | Full round, p50 | Round p99 | Transaction, p50 | Transaction p99 | Refusals | CPU |
|---|---|---|---|---|---|---|---|---|
| 1,000 | 0.5.0 | 4.2, 0.3, 0.0% | 730, 507, 462 | 2,303, 1,490, 1,300 | 1,079, 823, 771 | 5,044, 1,856, 1,605 | 163, 49, 34 | 12.71, 11.87, 11.17 |
| 1,000 | Fixed | 0.1, 0.0, 0.0% | 492, 493, 482 | 925, 1,355, 1,588 | 790, 797, 847 | 1,374, 1,627, 1,914 | 0, 0, 29 | 11.92, 11.70, 11.39 |
| 300 | 0.5.0 | 0.0, 0.1, 0.0% | 374, 376, 367 | 388, 418, 388 | 691, 727, 684 | 1,393, 1,410, 1,370 | 0, 0, 0 | 19.49, 19.89, 17.63 |
| 300 | Fixed | 0.0, 0.0, 0.0% | 377, 376, 373 | 390, 393, 410 | 680, 675, 705 | 1,336, 1,296, 1,399 | 0, 0, 0 | 19.64, 19.45, 18.51 |

No median is outside the range of 0.5.0 on the worse side, and the 2 to 3% did not recur. With 1,000 validators both builds have a long tail without steal time, so the guess above was wrong. It is not traced.
