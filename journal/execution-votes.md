# Execution votes

## Problem

A block may certify an application's result only with the signatures of t validators. Those votes must reach the next proposer in about one block
interval. They must not disturb consensus when applications are slow, dead or in disagreement.

## The path

| Option | Verdict |
|---|---|
| A new `Statement` in the overlay, like a store vote | Not built. The overlay takes a missing certificate for a failed role, and hedges and replaces it. A slow application would cause that on every block, so each hop would need an exception. The overlay also sends each certificate to all validators, and only two proposers need this one |
| Every validator sends to the next two proposers | Used up to 40 validators. In a large set, all would dial a new proposer in every view |
| Through the combiners of each shard | Used above 40. Combiners are already connected to the next proposers, for transactions |

Faulty combiners can withhold a shard's votes while they pass those of consensus. Rotating the combiners would not help: with f faulty validators every
correct vote is needed, and all shards rarely have a correct combiner at once. So from 6 uncertified blocks on, all votes also go to one collector,
which rotates through the whole set every 4 views, and passes the certificates to the proposers.

The vote is the vote key's signature of a digest, under the domain tag of survey answers. That needs no new method in the signature scheme.

## Results

In the simulator, with delays of 20, 80 and 150 ms, 500 ms blocks and 10 ms of execution, at most 2 blocks are uncertified with 4, 40 and 120
validators. The longest time to a full certificate is within 10 ms of that without an application, also with dead, diverging and slow ones.

## What failed

Admission first refused submissions whenever 8 blocks were uncertified. With applications that take 2 s for a block, that refused 200 of 200
submissions: a block that certifies one result is itself an application block, so the count never falls below 8. Now a full backlog refuses only
while the latest block certifies nothing.
