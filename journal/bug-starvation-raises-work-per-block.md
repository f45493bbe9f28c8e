# A starved machine exceeds the limits of `work-per-block.toml`

**Found by** CI, on a machine that lost 45 to 50% of its CPU time to the hypervisor: 20.5 to 22.5 messages and 0.8 to 1.3 handshakes for a validator and block, against limits of 21 and 0.55.
It repeats under `taskset` with 14 or 18 cores: 22.6 and 22.9 messages, and 0.5 handshakes.

**Traced** with a build that logged each message by its line of code, each dial, each timeout and each verdict on a peer. There were two causes.

## The harness charged the start of some validators

A reading of the counters timed out after 1 s. A validator that missed the first one had all its work since its start counted, which is about 140 handshakes and several hundred messages. One that missed the
last reading counted as 0. CI's run missed 143 and 176 of 1,000, which by calculation adds 0.7 handshakes. Its readings also ended 8 s after each end of the window whose blocks were the divisor.

A missed reading is now repeated up to five times. The three counts are divided by the blocks that became final at the same validators between the same readings.
That removes an error in both directions, and the limits are unchanged.

## Late views made work

| For a validator and block, on 14 cores | Messages | Handshakes | Cause | Change, while timers are over 4.7 ms late |
|---|---|---|---|---|
| Hedged nonces and their paths | 1.8 | 0.19 | A late proposer seals as soon as it has the proof, so before a combiner's handshake with it ends. The test for a missed nonce also read only final blocks and their child, while finality lagged by two views | A combiner also sends to the proposer after the next, which costs no further connection or path. The test reads the latest prepared block, and allows one more view |
| Probes after a timeout | 0.6 | 0.01 | A busy combiner answers late, and its whole shard then probed the standby candidates | Those are probed once a holder is down, or while no new view begins |
| Queries of the commit gate | 0.2, and 0.6 on 10 cores | | The next proposal brought the proof before the combiner did | The first commit vote waits for the combiner's copy without a query |
| Tests of the links | 0.2 | 0.16 | One in each 8.3 s, however few blocks those have | Their period grows with the lateness |
| Surveys | 0.7, and 1.4 on 10 cores | 0.01 | A survey took most of a period. Its validators were then overdue, and all three regions started the next | They are overdue after 2 periods instead of 1.5 |
| Clock pings | 0.7 | | None: one in 3 views | One in up to 12 views, which makes up for the surveys |

About 18.5 messages remain without any timeout: 3.9 stripes, 5.7 certificates, 3.5 votes and sums, 2.0 for shares and merges, 1.4 for the commit gate, 1.1 for nonces, and the periodic ones.
Each is part of the wire protocol of 0.5.0.

| Build, 1,000 validators, one run each on a shared machine | Cores | Full p50, ms | Messages | Handshakes |
|---|---|---|---|---|
| Before | 14 | 1,692 | 22.6 | 0.51 |
| With the second proposer, and the test of the latest prepared block | 14, syncs of 170 ms | 1,985 | 19.7 | 0.38 |
| Also paced links and pings | 14, on tmpfs | 1,109 | 21.4 | 0.41 |
| Also one more view for a nonce | 14, on tmpfs | 826 | 19.2 | 0.31 |
| The same | 10, on tmpfs | 2,075 and 1,936 | 20.5 and 20.6 | 0.33 and 0.35 |
| All of the table above | 18, beside a load average of 170 | 1,936 | 20.5 | 0.31 |
| Also no probes after a first timeout unless the view stalls, with a draft of the [failover budget](repetition-budget.md#a-second-attempt) | 18, with 12% steal time | 2,001 | 19.8 | 0.32 |
| That without the draft, and with 8 mergers in a region | 16; 12 on tmpfs | 1,679; 1,916 | 19.1; 18.5 | 0.30; 0.26 |

**The margin is thin.** On a machine of its own, 71d7a69c met the limits in ten of ten runs on 8 to 32 cores. It had 19.7 to 20.0 messages with all cores, and 20.0 to 20.5 on 12 or 16, with up to 0.48 handshakes in the runs that were read to two digits.
05ca6137 had 19.3, and 20.5 to 20.7.

**What failed.** The first version applied the changes whenever views were late or `hedge_us` had doubled, which slow links also cause. Four simulator tests with slow or cut links then failed,
and were not traced. The changes now follow only the lateness of timers, which is their reason.

**Not fixed.** On 10 cores beside a load average of 580, the start took 87 s, and the window that followed it had 28.8 messages and 0.9 handshakes.

**Cost.** On a slow host, a validator whose combiner omits its nonces uses other gatherers one view later. A failed link lowers the quorum margin later, and a stepped clock is measured later.

**Tests.** `.ci/run scale`, and `counts_are_divided_by_the_blocks_between_the_readings_of_each_validator`.
