# One coded copy, relays that change with each view, and announced pulls

**Problems** of the design in `data-path.md`:

- A message named the level at which its recipient relayed it. One faulty proposer made every validator relay its whole block.
- Wrong parity made a validator give up a block that the others then prepared. If it was the next proposer, it lost its view.
- The proposer uploaded 3.5 to 4.5 bodies, and three aggregators of each region received 1.5 each.
- Withholding relays were replaced only by a redraw in the chain, which no longer exists.

## Roofline of the busiest link

B is the body, 1.31 MB at the peak load, and x = B / rate is the time of one copy: 105 ms at 100 Mbit/s. Every validator receives B, and
the proposer alone holds the body at the slot, so no design that carries it in the block is faster than x. The table is computed.

| Link | Least | Before | Now |
|---|---|---|---|
| Proposer, out | B | 3.5 to 4.5 B, of which 2 to 3 B are data | 1.5 B, of which B is data and leaves first |
| Relay of a cell of 16, out | B | B | B |
| Proposer that is also such a relay | B | 4.6 B (simulated) | 2.6 B (simulated) |
| Into the 8 hosts of a region, over their links | 8 B | 12.4 B | 8.5 B |
| Time until the last validator has it | x | 3 to 4 x | (1 + 1/segments) x: 1.5 x at the peak, 1.25 x at 6.5 MB |

A view leaves about 250 ms for the transfer. So the peak load needs about 70 Mbit/s with headers, and 50,000 transactions a second at
least 300. In the simulator, 100 validators carried 105 Mbit/s of payload with a transaction p99 of 910 ms at 1 Gbit/s. At 500 Mbit/s a
backlog formed, and the p99 was 2.9 s. Those runs used transactions of 5 KB and no CPU model.

## Design

- **The proposer uploads to its own region.** It opens at most 30 TCP connections for that, and none to another region. Each stripe has its
  own connection, so a window of acknowledged stripes keeps them in order.
- **Lanes.** I first designed subscriptions: a recipient replaces a withholder. But the replacement needs a source in another region and an
  open connection to it, and each new proposer must learn of it. Drawing one of four fixed lanes for each stripe and view needs no state.
- **Announcements.** Parity stays at its relay, which tells the repairers that it holds it. Every request goes to a peer that has announced
  the stripe. That replaced the waiters, the pull backoff and the rotations after skipped views.
- **Parity follows the size.** A body of 11 stripes gets 13 more, since the links are then idle. A full segment gets 8.

## Simulated

Three regions, all needed for a quorum, 30 slots, one seed a row. "A third relay nothing" drops only their stripes and announcements. The
old column is commit 1fbebc3. The new one also contains that day's changes to the schedule, the failover and the block size.

| Case | Slowest round before, ms | After the first version | Now |
|---|---|---|---|
| 402 validators, 130 KB | 339 | 340 | 343 |
| The same, a third relay nothing | 1,478, 3 slots missed | 707 | 424; median 379 |
| The same, all relays of one view relay nothing | 1,857, 3 missed | 1,282 | 396 |
| 102 validators, 130 KB, a third relay nothing | 2,131, 2 missed | 593 | 404 |
| The same at the peak load | 3,363, 9 missed | 1,228, 1 missed | 876; median 707, blocks at half size |
| 102 validators, links drop to 10 Mbit/s | 1,881, 2 missed | 752 | 865 |
| 48 validators, peak load, 100 Mbit/s | 575, blocks at 88% | 535 | 500 |
| 402 validators, every message held for up to 80 ms | 884, blocks at a third | 1,000 | 1,226 |

| For one block of 130 KB | Before | Now |
|---|---|---|
| Messages to the median validator, and the mean, 402 validators on 5 hosts | 8; 8.3 | 3; 5.9 |
| Mean messages, 102 validators without crowded hosts | 9.3 | 17.5 (first version). Announcements are a fixed cost of each region |
| Bodies sent by the busiest of the 402 | 4.4 | 10.2, nearly all within its host |
| Bodies that a validator receives in the worst block after the drop to 10 Mbit/s | 2.35 | 1.83 |

Single changes:

| Change | Gain |
|---|---|
| Two segments | Last prepare vote at 48 validators and 100 Mbit/s: 318 to 276 ms |
| The spread of a block from the median arrival, not the last | With a third failing, 102 validators: last vote 278 to 236 ms |
| Repaired stripes are marked and do not count in it; a cell's later repairers pull like members | 236 to 205 ms |
| Stripes of 12 KiB, early repair, partial bundles and the push to the next region, together | Slowest of the 402 with a third failing: 629 to 424 ms |
| Relays on the proposer's host wait for a large upload | Not measured: the simulator has no host links. Computed: 1.9 B to 1.1 B on that link meanwhile |

## What went wrong

- **The first version made the headline worse** on 24 machines: the block arrived at 122 / 149 ms (p50 / p99), against 117 / 128. Traces
  showed two causes. A message of 17 KB exceeds TCP's first window, so each of the two local hops took 3 to 5 ms instead of 1.2. And in 3 of 9 rounds a stripe
  came 20 to 30 ms late and held up its region, which the old repair after 4 ms had hidden. Hence the smaller stripes and the early repair.
- **The upload had no timer.** Its timeout was checked only when a message arrived, so four silent relays stopped a proposer for over 1 s. My
  tests passed, because a lost acknowledgement is rare with eight stripes in the window.
- **Repairs prolonged the timeout.** A stripe that its relay had restored looked like a slow link, and members waited up to 400 ms.
- **Emulated links gave no usable figure,** since the machine was shared and the emulator was the bottleneck. With the block size forced up, 48
  validators at 100 Mbit/s carried 20 Mbit/s with none refused and a transaction p99 of 2.2 s. Full queues dropped 11,500 packets in that run:
  a relay's 15 TCP connections are not paced.

Every message still repeats the signed proposal, about 1.6 KB at 1,000 validators. Any of them may be the first to arrive, and a stripe
without it cannot be verified.

## Batches that the block only names

Commit b4eada8 has the prototype (`crates/sim/examples/named_batches.rs`), and the next commit reverts it. Each entry validator spreads a
batch every 50 ms, *directly* to all as in Raptr, or through a *tree* with one relay in each region. The batches share the uplinks with the real
protocol, which orders their names. Nothing fails, nothing is acknowledged, and the proposer knows which batches every voter will hold, so the
figures favour batches. Transactions have 5 KB, and the far link takes 100 ms for all. Each entry is the p99 of rounds and of transactions in ms.

| Validators, link, load in Mbit/s | Stripes | Direct | Tree | Messages of a validator in a slot, stripes and tree |
|---|---|---|---|---|
| 48, 1,000, 20 | 354 / 929 | 334 / 937 | 334 / 957 | 99 and 254 |
| 150, 1,000, 20 | 380 / 954 | 339 / 940 | 338 / 955 | 56 and 273 |
| 48, 100, 20 | 520 / 1,167 | 371 / 981 | 340 / 966 | 118 and 254 |
| The same, through 6 entry validators | 488 / 1,061 | 63% final | 375 / 994 | 115 and 119 |
| 48, 100, 60 | 41% final | 479 / 1,054 | 395 / 1,010 | 155 and 434 |

**Batches win on slow links.** They use a link all the time and keep the transfer out of the round, so they carried a load at which stripes
failed. But every validator gets a message for every batch. With 1,000 entry validators that is about 490 a slot at the ordinary load and 3,900 at
the peak (computed), against 3 and 6. At 0.06 ms each, the ordinary load would cost 29 ms a block, where the whole budget is 4.5.
**Stripes stay,** because the product is sized for 1,000 validators. For a small set on slow links, batches gathered by a few validators
would be the better design. I did not build that variant, nor the availability proofs and fetching that any of them needs.

## Silent relays

The first version of this design made its silent-relay test pass by allowing pulls. The test of 109c206 is back unchanged, and three more keep
relays silent in every view (`roles.rs`). All figures are simulated, with 100 validators and 16 slots.

**The round of 803 ms** came from the pacemaker. A validator that gets no stripes holds the prepare proof of view v before the block. It took the next slot
from its latest *held* block, found that slot past, and voted to skip v+1 after 188 ms, which was 150 ms before the real slot. As that view's proposer it
then proposed nothing. My first guess, that the parent came too late to propose, was wrong: it came 120 ms before the slot. A missing parent now counts
as one slot later. With 12 such validators, the slowest round fell from 800 ms (3 of 8 seeds above the limit of 396) to 370 ms in 40 seeds.

| Change, each on top of the last | Most pulls of a seed: the old test | The first stripe's relays silent in every view |
|---|---|---|
| None | 49, in all 8 seeds | 323, in all 8. These relays got no stripe at all |
| The repairers get the first parity stripe, and push one lost stripe to the cells' relays | 1, in 1 of 8 | |
| No urgent pull while stripes still arrive; a stripe from the proposer does not prove its relay | 0 in 40 | 2, in 7 of 40 |
| One arrival does not count as a spread of 0 | 0 in 60 | 1, in 3 of 40 |
| Up to two stripes are pushed | 0 in 60 | 1, in 1 of 60 |
| One repairer pushes to each relay; with the day's changes to the overlay | In 3 of 60 | 1, in 9 of 60 |
| A cell's relay waits one hop longer for that push | 2, in 4 of 90 | 0 in 90 |

The tests run the first 8 seeds, as before. In the one seed of the fifth row, the parity stripe trails the data by over 4.7 ms, so a repairer lacks two stripes and pulls once.
In the 4 seeds of the last row, a whole block reaches one region 47 ms after its announcement. The likely cause is a proposer that omits the detour.
The push costs a region six stripes a block, and at most two more for each cell. Pushing to relays that are also repairers failed the checker's
bound on the senders of a stripe, since those hear from all other repairers.

If all 96 validators that ever relay the first 8 stripes withhold in *every* role, 400 validators settle at 433 ms. Nothing replaces a lane's member
before its term ends. With only those lanes silent, the slowest round is 270 ms.

## Large blocks when a third of the relays fail

Each region loses a third of the stripes that it gets, so the second holds 11 of 24 and needs 16. The regions then pull in turn, and the last one asks
across the longest link. In the simulator a block of 1.2 MB took 750 to 1,080 ms to reach all, the timeout for a partial proposal is 750, and with exactly t validators one
skip vote costs the view its certificate. That caused the long rounds of `silent-f` and `offline-f`. Lanes without absent validators now leave only the
first such block, and withholders, who are not absent.

I tried two further changes together: a repairer that lost a sixth of a large body pushes it to the next region, and a member pulls at once from its own host.

| Slowest round in ms, and refusals | Without | With both | Also 1,500 ms for a partial proposal |
|---|---|---|---|
| Simulated, 313 validators, the 4 of 10 seeds that differ | 1,412; 2,063; 2,060; 1,554 | 975; 1,462; 1,669; 1,593 | |
| `silent-f` on 24 machines, one run each | 1,708; none | 1,074; none | 2,291; none |
| `offline-f` | 1,454; 945 | 3,303; 11,245 | 2,377; 1,005 |
| `byzantine` | 2,200; 30,483 | 2,841; 14,411 | |

They are not in the code, because the real runs vary more than the variants do, and their cost on slow links is not measured. The push is the most
promising: the rounds under withholding took 0.5 to 1.2 s, against 0.7 to 1.5.
