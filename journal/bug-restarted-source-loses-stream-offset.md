# After a source's restart, an idle entry validator's next transaction waits for a failover

**Found by** the simulator: seed 160017852. An accepted transaction was in no block after 3.6 s. **Open.** It was not tried on real processes.

**Cause.** An entry validator had streamed two transactions to its source, which then restarted. 15 s later it sent a third, at offset 2 of the same stream. The source waited for offset 0, and
its receipt said that it had taken none. `Intake::handle_receipt` ignores a count below the previous one, so only the timeout ends the stream. That is about 1.5 s by the code.
Here a flood made the source's lane limited, which [raises it to about 4.5 s](bug-limited-faulty-source-delays-inclusion.md).

**Not fixed,** for lack of time. A receipt with a lower count could start a new stream at once. Receipts can overtake each other, so that needs a bound on how often it happens.
