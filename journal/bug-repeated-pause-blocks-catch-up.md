# Three pauses stopped a catch-up for minutes

**Found by** an independent test of the core protocol, by a model.

**Symptom.** After four pauses of 15 s a validator fetched no block for 121 s. If the quorum needed it, finality halted for as long.

**Cause.** Each pause is a sample of timer lateness. `local_us` was four times the third highest, without a cap, and the first query of a catch-up
stored an absolute deadline of twice that. `hedge_us` had no cap either when a pause hit an outstanding sync.

**Fix.** Both have a cap, two punctual timers discard the samples of pauses, and the catch-up stores the start of each wait, not its end.
These are the deadlines that derive from a measurement, at the default parameters:

| Duration | Measured from | Cap | Shortens |
|---|---|---|---|
| `hedge_us`, and `pull_us` at half of it | Certificates, syncs, timer lateness | 9.6 s (new for syncs) | After 14 samples, two quick syncs, or two punctual timers (new) |
| `local_us`, and `batch_us` at 3/7 | The same | 2.4 s (new) | Likewise |
| The wait for a query's answers, the grace before a fetch, the lifetime of a host tree's member, the first pull of a block or certificate | Multiples of those | 4.8, 4.8, 43 and 19 s | At once (new) |
| Every repetition with `Backoff`: votes, shares, pulls, merges | Multiples of those | 29 s | At once |
| A combiner's or checker's batch, presigning, a probe, an activity report, a withheld certificate, a merge attempt | Multiples of those | 4.1, 4.8, about 22, 9.6, 19 and 44 s | With the next vote, view or attempt. A hedge by the senders does not wait for them |
| A round of probes | The time without progress | 60 s | With the next view |
| A request for stored blocks | The time of a block from two peers | 60 s | At once, with a block from any peer |
| The term of a host tree | Terms without a gain | 16 s | When the catch-up ends |
| A view's slack | The latency of views | 8 times the timeout | With two quick views |
| Stripe pulls | The spread of stripes | The expected spread 375 ms; the block is pulled whole after 3 `pull_us` | With the next block |
| Pings and surveys | The round trip of pings | Requests 0.55 s and 11 s. A validator's own round trip has none, since a survey must outlast it | After two pings, which new views start |

**Test.** `repeated_pauses_do_not_delay_the_catch_up`. The seed campaign also pauses or delays any number of validators for up to 5 minutes, and then
requires that all correct ones are ready within 25 s plus 5 ms for each missed block.

**Cost.** With syncs above 1.2 s, the timeouts no longer grow with the disk.
