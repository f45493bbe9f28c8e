# Rounds of 1,000 validators on one machine became slower than in 0.3.0

**Found by** a comparison of 9300fbe with 0.3.0. The slowest of 60 rounds took 1,014, 1,626 and 652 ms, against 478, 502 and 567.

All runs here are `zaredo.toml` at share width 5 on 32 virtual cores, with `/proc/stat` and a probe of `fdatasync` sampled beside them. Times are
in ms. Each comparison had a fresh machine, so compare only within a table. The cores are 60 to 70% busy, and a round that exceeds
500 ms competes with the next one. So 50 ms of extra work at one moment delays two or three rounds.

**Cause 1: the [periodic survey](bug-quorum-margin-counts-slow-clock.md).** The slow rounds were 8.3 s apart, which is its period, and the cores were
10 to 17 points busier in that second. Signing an answer takes 0.8 ms. Verifying the result takes 1.2 to 1.5 ms, and 2 to 5 ms if it improves the bound on the clock.
All validators did that within 0.3 s.

**Cause 2: the [sync of a saved certificate](bug-saved-proof-pending-after-restart.md).** That certificate arrives about when the next slot begins. So 980 syncs
entered the shared disk's queue just ahead of those of the prepare votes.

**Fix.**

- While blocks are prepared and the last result is recent, a validator defers the verification by 80 ms for each 32 of its index. An answer still expires by
  its nonce, so the margin is never higher for that. At most three results in half a period are deferred, since no budget is charged for them.
- If the next slot is near, a saved certificate waits for a vote's sync: eight times the duration of a sync, at most `max_delay_ms`, and not with syncs
  over 200 ms. It is still served only when it is durable.

| 60 rounds, two runs each | Full p50 | Slowest round | Saved p50 | CPU for each validator and block | Steal time |
|---|---|---|---|---|---|
| 0.3.0 | 469, 455 | 716, 489 | 524, 491 | 10.8, 10.0 | 1.1%, 0 |
| Both fixes, at 38e76bb | 457, 450 | 502, 494 | 629, 627 | 10.9, 10.6 | 0.1%, 0 |

`work-per-block.toml` passed there with 18.1 messages, 0.31 handshakes and 5.3 signature checks. The next two tables are of prototypes.

| 67 rounds, two runs each | Full p50 | Slowest round | Saved p50 | Syncs for each block | Steal time |
|---|---|---|---|---|---|
| 0.3.0 | 457, 461 | 556, 490 | 502, 527 | 3.0 | 0.8%, 0 |
| Deferred verification alone | 504, 468 | 603, 564 | 609, 585 | 4.0 | 1.1%, 0 |
| With the wait, whatever the slot | 458, 447 | 503, 480 | 634, 622 | 3.3 | 0.1%, 0 |
| With no sync at all, which is unsafe | 454, 448 | 507, 496 | 502, 478 | 3.0 | 0, 0 |

| 83 rounds, all with the fourth sync | Slowest round | Mean of the three rounds after a survey begins / of all | Steal time |
|---|---|---|---|
| No fix | 837, 670 | 677 / 594, 551 / 503 | 2.6%, 0 |
| Deferred verification | 664, 617 | 524 / 504, 509 / 491 | 0.4%, 0 |
| With the answers spread over 1 s too | 635, 596 | 516 / 500, 471 / 475 | 0.2%, 0 |
| No periodic survey | 613 | 515 / 503 | 0.1% |
| Nor any link test | 614 | 478 / 484 | 0 |

Before any fix, three runs of 80 rounds had 610, 654 and 689, against 466, 509 and 492 for 0.3.0.

| Tried in vain | Result |
|---|---|
| Blaming the link tests | They cause all the additional handshakes, 0.25 against 0.14 for each block, but those are spread over 5 s. The slowest round is the same without them |
| Spreading the answers too | No clear gain, and every restart would wait up to 1 s longer |
| Delaying the requests of validators whose result is overdue | About a quarter of the periods have two surveys, but no validator was overdue. Both origins are in one region, so its forwarders disagree. The guess, not confirmed, is that some still hold a standby aggregator for unreachable since the launch. Both results are deferred |
| A comparison on a machine with 1 to 28% steal time | Every variant had rounds of 0.9 to 3.4 s, and probe syncs of up to 517 ms |

**Not reproduced.** No run with under 1% steal time had a round over 700 ms, with or without the fixes. One with 1.1% had 2,813 ms, while probe syncs took
500 ms. So the rounds of 1,014 and 1,626 ms may have coincided with a slow disk, which was not recorded then.

**Not explained.** The same comparison had `all-killed.toml` resume after 14.7, 12.5 and 12.6 s, against 11.6, 10.9 and 11.3. Neither fix addresses a start, and
the repetition failed through an error in the measuring script. The first block of a launch is also saved later: after 7.9 to 8.6 s against 6.4 to 7.3, before the fixes.

**Tests.** `crates/sim/tests/simulator/round_interference.rs`. Without the fixes they count 294 signature checks in 50 ms and 4 syncs for each block.

**Cost.** On the shared disk, level saved arrives about 30 ms later than before, and 120 ms later than in 0.3.0. CPU time stays about 6% above that of 0.3.0. A validator that returns counts in the margin up to 2.5 ms later for each validator.
