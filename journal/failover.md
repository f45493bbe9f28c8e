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
`individual` mode would pay five checks a share. `redundancy = 4` selects the second row: a quicker first failover for 23% more CPU, but only in the simulator: see the last section.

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

## What still misses

At 5c00569 on 24 machines, f silent validators cost over 1.5 s in 4 of 10 seeds, and a silent middle region in 3 of 3. The simulator's 40 seeds with
100 validators all pass, so it lacks something of the real case. The slow round is not always the first after the fault: the rounds of one run took
517, 735, 558 and then 2,359 ms, with the prepare proof at 1,132 and the preliminary certificate at 2,295. A guess, not traced: with exactly t left every
route is needed, and a later view still meets a silent role holder that its senders have not probed.

At the peak load with 500 validators, three fault runs ended with exactly 21 validators behind, which is one machine's number. The busiest machine was at 80 to 84%
CPU in the two that were read. A guess again: live blocks enter a machine about once, but each validator fetches its own copy in catch-up. That is 420 Mbit/s
through a tunnel that carries a few hundred, so a machine that falls behind stays behind. Catch-up should prefer peers on the same host.

`redundancy = 4` is worse on those machines. With f silent, 8 of the same 10 seeds exceed 1.5 s, the worst round takes 4.9 s, and up to 64% of the transactions fail.
The mean CPU for a block rises to 46 ms and the busiest validator's to 653, against 10 and 90 with the default. So some failover work still feeds itself,
and that setting is the easiest way to profile it.

`damaged-disks` at the peak load lost 7 rounds to timeouts after f validators restarted together. It was not diagnosed.

The ordinary day became slower. In three alternating runs, the full p50 was 362, 359 and 354 ms, against 352, 355 and 350 for 0.2.0. The CPU for a block was 8.7 to 9.0 ms
against 9.1 to 9.3.
