# A follower's pool

**Problem.** A follower forwarded each request by itself, and then forgot it. Independent tests showed the results: a change of the upstream reordered a client, a lost
connection became a 503 for transactions that became final, and two followers passed one submission back and forth 1,000 times. A leaver had a second mechanism, which
resent to another node under another client id.

**Decision.** One pool holds every transaction that the follower has not refused, until its own blocks show it final or expired. Each client has a stream with at most one
open batch. Its invariant is that of the lanes: an upstream gets a transaction only after, or with, all earlier pending ones. Each upstream then holds a prefix.

| Question | Chosen | Rejected, on paper |
|---|---|---|
| Who changes the upstream? | Each stream by itself, and all when the blocks change their upstream | One upstream for all: a client whose transaction only the upstream rejects could make every client resend |
| How many open batches for a client? | One. Later requests share the next | Several, as long as none overtakes an accepted transaction. That keeps the old latency, but consecutive nonces that passed CheckTx in order would race to the upstream |
| How does a loop end? | A header lists the followers passed, at most eight | A bare count: with m followers that list each other and no working validator, one submission costs up to (m-1)^8 requests |
| How does a stream notice that its upstream has restarted? | The stream of blocks ends. On any other upstream, a stream that was idle for 250 ms starts again | A process id as a precondition of each request, which upstreams of 0.5.0 would ignore |
| An upstream rejects one entry and accepts a later one | 504, and the pool keeps it | 503 breaks the promise of a batch, and 400 would repeat what may be a lie |

**Wrong guesses.** The first design had one stream for each client. If two followers list each other and one client sends to both, each open batch then waits behind the
other until its timeout. Streams are therefore keyed by the client and the hop count, so that a batch waits only for a higher count. That in turn lost the order of a
leaver, whose pool knows no hop counts, so each new stream of a client starts with what the validator left pending.

With one open batch, the upstream no longer sees an overload that queues at the follower, which would have answered only after 7 s. A request that has waited for 2 s
behind a working upstream now gets 429, as at a validator.

**Cost.** Four validators and one follower, release builds in turns, three runs of 6 s each, on 32 cores with a load average of 70 to 100 from other work. Clients send
100-byte payloads in a closed loop. The delay is that of a TCP proxy, and in those runs the validators were of 0.5.0.

| Round trip to the upstream | Clients | 0.5.0: a second; p50 in ms | With the pool |
|---|---|---|---|
| None | 100 addresses, single transactions | 1,690 to 1,902; 1.2 to 4.5 | 1,740 to 1,766; 3.7 to 4.0 |
| None | 100 connections of one address | 1,736 to 1,895; 1.6 to 4.0 | 1,778 to 1,804; 2.9 to 3.6 |
| None | 4 connections of one address, batches of 1,000 | 78,000 to 79,500; 14 to 19 | 75,200 to 77,300; 24 to 29 |
| 20 ms | 100 addresses | 1,277 to 1,374; 22 to 25 | 1,260 to 1,329; 23 to 26 |
| 20 ms | 100 connections of one address | 1,240 to 1,363; 22 to 28 | 1,131 to 1,145; 36 to 38 |
| 20 ms | 4 connections of one address, batches | 75,500 to 77,500; 30 to 35 | 57,300 to 62,800; 57 to 60 |

So overlapping requests of one address wait up to one more round trip, and one address gets at most 4,096 transactions or 1 MiB in each. The follower's CPU time for a
transaction of a batch rose from 2 to about 4 us, and its peak memory at 77,000 a second from 58 to 100 MiB.

**What remains.** An upstream of 0.5.0 may refuse what it has passed on. A URL that balances over several nodes breaks the prefix rule, and so does a faulty upstream.

**A test whose premise ended.** `validator_and_follower_accept_a_prefix_of_a_batch_that_exceeds_the_window` relied on one batch overflowing the validator's queue of waiting submissions. A follower now forwards
at most a block at a time, so it accepted each batch whole within 0.9 s. The test's blocks now take 1 s in place of 200 ms, which puts the batch beyond the wait of 2 s. Its assertions are unchanged, and a model that had not written the change judged it as strict.
