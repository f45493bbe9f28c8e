# Feeds take turns to go first

## The problem

A proposer merged its feeds by their share so far, and broke ties by the expiry. All feeds start at 0, so the sender's expiry decided whether a large transaction
[never fitted](bug-max-gas-transaction-blocks-lane.md) or [always won](bug-whole-block-gas-claim-wins-every-tie.md).

| Option | Result |
|---|---|
| Ties by age | Not built. Offers have none, and a faulty source can queue old transactions |
| Ties by rotation | Not built. Each faulty validator would get as many turns as a region, and a claim of 99% fits behind one small transaction anyway |
| One feed goes first, by weighted turns. The others are ranked with half of their next transaction | Fixes both. But with one transaction in each block, the slowest took 14.6 s instead of 9.6, and one expired in 4 of 8 seeds of `largest_transactions_of_many_clients_do_not_expire_in_the_smallest_blocks` |
| Also, at even heights, a transaction of over half a block yields its turn to another such that expires sooner | 9.6 s at the median of 8 seeds, 10.1 s at worst, and none expires. But an independent test, by a model, found a regression: among seven busy lanes, one with transactions of a third of a block got only its turns, a third of its part, and 13 of 29 expired |
| **Likewise, but the counted fraction of the next transaction grows with the distance from the feed's turn** | Chosen. It rounds each feed's part up in as many blocks as that pays for. `lane_of_large_transactions_gets_its_part_beside_lanes_of_small_ones` has a p99 of 1.5 s instead of 14.3, and no refusal |

Turns follow multiples of the golden ratio, since the total weight changes from block to block, and a remainder of the height would then be random.

## What remains

A faulty entry validator can still claim a block's gas for many transactions in the lane of a correct source. That is from reading. The others then leave that source, and offer their transactions themselves.
