# A fair pool, and a cap on the schedule's debt

**Problem.** Faulty validators could keep a transaction out until it expired, in three ways. The simulator had found none, since it passed even with
transaction forwarding removed.

| Attack | Fix |
|---|---|
| Fill the pools with transactions that no block may hold | Those are dropped on arrival. The rest are charged to their sender, a full pool evicts from the heaviest one, and a full block is shared equally |
| Be taken for every next proposer, through a block that nobody validated | Offers follow only a block that the validator found valid |
| Pass the turn along faulty proposers, by reporting only them | The debt cap below |

A filter on the expiry alone would not do, because a flood of valid transactions fills a pool just as well. Behind a combiner or an aggregator, a flood
shares one account with correct senders. So from its second retry on, the entry validator also sends straight to a proposer.

## The schedule

The cursor used to pass over at most f validators in a cycle. That guarantees t distinct proposers, but lets the faulty ones take their turns in one run
that outlasts the expiry.

Now each validator passed over adds 1 to a debt, each view removes 1, and at the cap the next validator proposes whether it is listed or not. The rates
separate the two cases: f offline validators need at most half a pass a view, and faulty proposers that hand the turn to each other need at least two.
The unit tests in `schedule.rs` run 40 seeds of 10,000 views at 1,000 validators with a cap of 16. They require that 333 faulty proposers keep the turn
for fewer than 120 slots, and that 333 offline ones get fewer than 40 of all those turns.

**Wrong guess.** The first draft had a fixed cap of 16, which leaves faulty proposers about 16 to 60 views. That exceeds the expiry of 120 s from an interval
of about 3 s on. The cap is now also at most 120 s divided by 8 views. With long views a timeout is short beside a view, so an offline proposer costs little.

The attacks are in `crates/sim/tests/simulator/censorship.rs`.
