# A block becomes final over one-way links (open)

**Found by** the simulator, and shown on real processes by an independent test of recorded histories, by a model.

**Symptom.** Of five validators, three reach each other, the proposer can only send, and one can only receive. The block is prepared with the
proposer's vote, and the receiver completes its certificate with its own commit vote. The block is valid and is never retracted, but P5 as first worded excludes it.

**What no protocol can do.** Take a healthy run up to the first finality of a block. In a second run, each link is up only while one of those messages
crosses it. Every validator receives the same at the same times, so the block becomes final, although the links that are up at any instant need not connect t
validators. That argument covers only links that change. For links that stay down, a fix exists.

**The attempt.** No correct validator forms a block's first certificate without the commit vote of its proposer. That vote shows that the proposal reached t
validators and that their votes came back, so all of them reach each other, at least through others. The proposer sends it straight to all aggregators, and an ancestor of a final block
is exempt. It takes about 25 lines in `overlay/aggregation.rs`, `tally.rs` and `own_votes.rs`, and the test below passes with it.

It is not merged, because it changes liveness, and only part of the simulator's tests ran with it, with no measurement on real processes:

- A proposer that fails after proposing, or times out in its own view, delays its block until the next one is final.
- A proposer that hands over casts no commit vote, and needs an exemption that does not keep it active.
- An aggregator cannot certify before it holds the block, and a distant proposer adds latency where the quorum does not need its region.

Not counting one's own commit vote was rejected: two receivers that reach each other defeat it.

**Test.** `block_that_is_proposed_over_one_way_links_does_not_become_final` in `crates/sim/tests/simulator/readiness.rs` is expected to fail.
