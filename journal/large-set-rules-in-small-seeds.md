# Small seeds run the rules of a large set

**Problem.** 96% of the random campaign's seeds have at most 13 validators, while many rules change at 16 to 100. Larger seeds would lengthen CI.

**Choice.** Those rules compare `Topology::rule_size`, which is the number of validators unless the simulator raises it. Every third seed has 500, with no further random draw, so the other
seeds are unchanged. That covers sampled link tests, no routing, flat surveys from one origin, hints, eight mergers, acknowledgements and execution votes through combiners, the relays of blocks for batches, and the
forwarders and hedges of a large set. The first run found only a bound that assumed 16 peers. All 454 seeds of the tests then passed.

A merger's quarter of the shares follows `rule_size` too. In a small set it is at least a fifth, rounded up, so that five mergers suffice as in a large one, and [at least two shares](bug-small-seed-needs-every-merger.md).

**Not covered.** Rules that need real numbers: check groups of several validators, and halved redundancy with more than nine shards. No switch was removed,
since each one gives a small set a guarantee that a large one cannot afford.
