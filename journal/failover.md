# One failover mechanism

**Problem.** About 30 heuristics decided when a role holder had failed, and each took a slow peer for a failed one. 1,000 validators on one machine
had 49 to 100 timeouts in 100 rounds, and 2,000 on 24 machines sealed no block. In the simulator, a disk that was twice as slow raised the messages for a validator
and block from 29 to 78, and at ten times to 280. With 31% withholding, the median round stayed at 1.2 s, because a redraw picks other withholders.
This supersedes `fault-latency.md`, and the detector and redraws of `slow-rounds.md`.

## Two designs

Simulated time, 300 validators, connection set-up modelled, the same build otherwise. The counts are for each validator and healthy block.
Faults begin at a random moment: f are paused on 6 seeds, and 31% withhold on 2. Commit 7a33b4e has the fixed design, and b0701a2 reverts it.

| Design | Messages | Share checks | CPU | f silent: slowest round | Withholding: slowest round, and in the 12th second |
|---|---|---|---|---|---|
| **Timed hops with replacement** | 19.5 | 1 | 8.2 ms | 1,059 to 1,637 ms | 1,397 and 1,526; 385 and 396 |
| The same with two combiners and four aggregators | 31.1 | 1 | 10.1 ms | 1,019 to 1,235 | 825 and 974; 377 and 382 |
| Every hop to 3 fixed candidates | 43.8 | 3 | 12.8 ms | 1,669 to over 3,000 | 903 and over 4,500; 512 and over 2,000 |
| Every hop to 5 fixed candidates | 72.8 | 5 | 17.8 ms | 1,590 to 1,802 | 572 and 637; 451 and 471 |

Fixed redundancy is best at the onset of withholding, since there is a margin. With exactly t left, one dead route of hundreds stalls each vote again, and
`individual` mode would pay five checks a share. `redundancy = 4` selects the second row: a quicker first failover for 23% more CPU.

## Decisions within the timed design

| Decision | Reason |
|---|---|
| The certificate is the acknowledgement, and an explicit one is requested only after a timeout, like TCP's tail loss probe | On paper, an acknowledgement for each vote and share is 4 more messages and wake-ups, 0.5 ms a block. It would also find a chain of dead candidates one at a time |
| One timeout probes the candidates of all hops | Combiner, aggregator, checker, merger and coordinator would each cost a timeout in turn |
| Combiners send only to their own region's aggregators, which send one verified sum | Any member can take over without a wide-area handshake, and every hop answers for what it sends, which ends forged relayed aggregates. In traces on 24 machines, the far region's first shard sum became a proof in the transit region 80.2 ms later, over a link of 80 |
| One combiner a shard from ten shards on, and the full certificate also returns through the checker | Half the copies of certificates. Two paths remain, and each judges the other |
| One coordinator a region, without standby delays | The other regions' certificates cover it, at most 100 ms later |
| Regional roles slide through a ring one position at a time | No view opens many connections, and every long run includes changes |
| SIGTERM stops commit votes, and nothing else | The reports then remove the validator from roles and turns, without a new message |

## What failed

- **Local judgement split the quorum.** Proposers blamed aggregators for inflated reports, so some mergers reported to another coordinator, and neither had t shares:
  443 ms for good. Senders now always include the regular holders that are not down.
- **Withholders raised the timeout that replaces them.** A certificate that needed a hedge counted as a slow one, and proofs took 0.4, 0.6, 0.85, 1.4, 2.1 and 3.3 s in
  successive views. The same loop had been found once before. Growth beyond half now needs a signal that they cannot forge.
- **Any later certificate ended a failure,** so a peer that withheld in every other view was always trusted. Only the missing certificate does now.
- **Probes fed the overload.** At a start on a host that was ten times too slow they took 85% of the CPU. Their rounds now back off.
- **A standby combiner had not probed its aggregators,** which cost a second timeout. A failure now also probes the hops that it leaves to this validator.
- **The last validator of a silent region** had nobody to compare with, and each of its votes waited for the collectors: 22 s. It now probes another region, and
  follows the standby candidates in its own lists: 1.2 s.
- I planned to judge slow holders by their lag behind the first copy. One slow peer then widens everyone's margin, and the reports drop it anyway.

## Where the time goes

Medians of the first event on 24 machines with 1,000 validators and the proposer in the second region, at 732b383, from a trace of every message:

| Event | ms after the slot | Network alone |
|---|---|---|
| The first stripe is in the far region | 103 | 100 |
| Its first shard sum leaves | 136 | 100 |
| The proof is in the proposer's region | 236 | 200 |
| The first commit sum leaves there, after a verification and a sync | 246 | 200 |
| Preliminary, in the far region | 350 | 300 |
| Partial sums arrive | 356 to 360 | 300 |
| Full at its validators; at the client | 363 to 367; 370 | 300 |

The coordinating aggregator handles about 500 messages a block, 126 of them reports of held shares. It used 62 to 73 ms, a quarter of that in the kernel.
Verifying the regional sums costs what their fewer messages save, so the busiest role is no cheaper than before.

## One certificate reveals a mass failure

At 5c00569 on 24 machines, f silent validators cost over 1.5 s in 4 of 10 seeds, and a silent middle region in 3 of 3. The simulator's tests passed,
since they had 100 validators and no load. I guessed at role holders that nobody had probed. Traces of every message showed mostly other causes:

| Cause | Cost | Change |
|---|---|---|
| A stripe's lane has one member in each region, so only 8 of 27 lanes survive. After skipped views the block is too large for the push to the next region | The far region voted 375 to 447 ms after the proposal, not 100 | The proposal names the absent validators, and its stripes take intact lanes, whose connections are open |
| With exactly t left, one early skip vote costs the view its commit quorum | A further view, 700 ms | The same |
| Combiners and checkers waited for silent members in every vote | 16 to 48 ms a vote, and five views in a row were skipped | They expect no absent member |
| Once a shard's expected members were complete, each further vote was verified and sent alone | The likely reason why `redundancy = 4` took 46 ms of CPU a block | Unexpected votes are batched |

`Failure::Absent` carries all of this, and replaces the pacemaker's own reading of the last proof. Drawing new lanes from the block's report would have
been simpler, but a new connection between regions takes up to 900 ms. The first version took any certificate during a round of probes as
evidence. On slow links that named proposers which were only late, so now the validator's own vote must have timed out.

Three of the seeds that had missed then took 1,034, 1,019 and 1,131 ms, against 2,359, 2,042 and 1,621. With `redundancy = 4` one run took 974 ms and 9.1 ms of CPU.
The changes were not timed one by one.

## A silent middle region

Of 1,000 validators it has 334, so the quorum needs its last one. Simulated, 20 seeds, with 500 KB/s of load. Each row adds to the previous one.

| Change | Validators | Median of the slowest rounds | Worst | Over 1.5 s |
|---|---|---|---|---|
| `Failure::Absent`, and no detour through a region that the last certificate lacks | 298 | 1,939 | 2,786 | 14 |
| The first stripe also goes directly, so that the far region does not vote to skip. Quicker pulls when isolated | 298 | 1,578 | 2,771 | 11 |
| The last validator pulls through the first peer that answers, and casts no early skip vote while it hears nobody | 151 | 1,294 | 1,608 | 2 |

The first rule for that gateway wanted five unanswered local probes. A checker gets its remote answer after two, so on real machines it never applied,
and rounds took 2.2 to 2.5 s. What remains is inherent in the schedule: until a final report drops the region, each third view costs a
timeout of 450 ms and a skip vote, and the next block three crossings of the longest link.

## The ordinary day

The first 20 to 30 rounds of each run were 25 ms slower, and set the p99. Aggregators measured the delays once in eight views, starting with a sample
that included the handshake, so they found the detour late. They now probe in each view until they have eight samples.

Full p50 / p99 in ms, 1,000 validators on 24 machines, 30 to 42 rounds, each beside the unchanged code on the same machines:

| Design | With it | Without | Decision |
|---|---|---|---|
| A combiner also sends its first five votes at once, since the quorum needs only 27 of the last region | 359 / 385, 359 / 405 | 360 / 408, 360 / 415 | No gain in the median, and 8 ms more CPU for the busiest. Not kept |
| Combiners hold the preliminary certificate for 4 ms, so that the mergers run on idle hosts | 358 / 404 | 360 / 408 | Within the noise. Not kept |
| `individual` mode: each merge on three threads | 407 / 474 | 416 / 435 | A worse tail. Not kept |

The p99 of so few rounds is the slowest one. Those above 400 ms were single rounds that were 50 ms late, because their block missed the detour.
My first rule dropped a transit region with under half of the destination's part of the signers, and ordinary proofs come down to 171 of its 334. The ratio is now 16.
In the slowest other rounds, the last stripe reaches the far region's
cells up to 22 ms after the first, and the last of 24 mergers answers 9 to 15 ms after the first. Both wait for a core on a machine with 42 validators.

Checkers are now drawn from those that are no mergers, so that no merge waits behind a check. No gain is shown: `individual` mode had a median of 416 ms before and
after, on different machines.

The merge moved from the first aggregator to a standby one. In traced runs on different machines, an aggregator's mean CPU time for a block was 43 ms before,
and 36 to 40 afterwards. It still makes about 20 checks, mostly of the regional sums that it answers for, and handles about 250 messages. A combiner takes 22 to 25 ms.

## A shared disk that becomes slow

One quick sync counted as the recovery of a slow disk. On a shared disk it may only be the first in the queue, and that validator then waits longest for the
others. Its timeout jumped between 1.2 and 8.3 s. With two quick syncs required, a disk that becomes ten times slower raises the messages for a block 1.10 to 1.13 times,
against 1.16 to 1.59 (simulated, four seeds).

## What still misses

At 9a2bdb2, on machines that are about 10% slower than those of 5c00569:

- f silent validators cost 1,503 and 1,692 ms in 2 of 10 new seeds, and the middle region 1,658 and 2,817 ms in 2 of 3. Those runs were not traced. The last
  resembles the simulated case in which the region's last validator never gets the block, so that the others wait for their timeout of 1.5 s.
- The median of an ordinary round is 3 to 5 ms above that of 0.2.0 on the same machines.
- 2,000 validators have a p99 of 411 ms, against 397.
- 10 validators have 190 / 271 ms, against 159 / 215. The preliminary certificate is late as well. The cause is unknown, and the new datagram path and TCP window are suspects.
