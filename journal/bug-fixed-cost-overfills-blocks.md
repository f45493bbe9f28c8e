# With a fixed cost above half of the interval, blocks took longer than the interval

**Found by** an independent test of applications, by a model.

**Symptom.** An application took 340 ms for every block and 0.2 ms for each transaction. Under an overload, 51 to 66 of about 85 blocks took over 500 ms,
and a wallet at another validator was refused 16 to 54% of the time.

**Cause.** The target of a block was at least twice the overhead. Above 250 ms that exceeds the interval, so execution fell behind until the window of uncertified blocks refused every client.

**Fix.** The target is 80% of the interval, or halfway from the overhead to the interval if that is more. It is twice the overhead only from 95% of the interval on:
such an application cannot keep the interval, and the other rule would leave it almost no time for transactions.

**Cost.** Such an application has a lower peak. In a model of the overload, its blocks take 426 ms for 405 transactions instead of 664 ms for 1,593. With a fixed cost of 450 ms they take 480 ms for 125 instead of 825 ms for 1,849.
A longer block interval restores that rate.

**Test.** `full_blocks_take_less_than_the_interval_if_the_fixed_cost_does` in `crates/protocol/src/execution/budget.rs`.
