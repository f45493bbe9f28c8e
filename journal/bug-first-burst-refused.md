# An application's first burst after a start got 429

**Found by** an independent test, by a model. The ledger refused 60 to 90% of a burst of 4,000 that 0.5.0 accepted, and accepted an equal second one.

**Cause.** [The initial limit](bug-execution-limit-estimate.md) of 64 transactions is a guess, but the predictions of expiry and of the backlog took it for a measurement.

**Fix.** Until a block has taken half of its time, those predictions count with at least 4,096. The guess still limits proposals and paces the lanes, so a burst waits
for the first measurement. At intervals of 1 s or more that takes longer than a submission may wait, so the lanes count with 4,096 too.

| Option | Result |
|---|---|
| Trust the limit after the first block of 32 | 91 of 4,000 refused in one of two runs, on a machine with a load average of 400 |
| Pace the lanes by 4,096 at every interval | Not built. With 10 ms for a transaction, three such blocks in the lanes delay a light client by minutes |
| Store the limit | Not built. It helps no first start |

**Cost.** At long intervals, a slow application's first burst is accepted as with 0.5.0, and a part may expire. A burst that takes about 2 s to enter the lanes loses the first slot of its wait.

**Test.** `first_burst_of_a_fast_application_is_accepted_and_final` in `crates/sim/tests/simulator/executions.rs`. The process tests of the limits again bound what one answer accepts.
