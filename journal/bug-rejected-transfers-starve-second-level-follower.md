# A few rejected transfers made a follower of a follower refuse other clients

**Found by** an independent test, by a model, on real processes. It was a regression of [the strict batches](bug-rejected-entry-disables-resend-order.md).

**Symptom.** Follower B had one upstream, follower A, which did not trust its `X-Forwarded-For`. Seven addresses sent B ten double spends a second, which only the validators rejected.
Of 200 valid transfers from ten other addresses, 23 to 174 got 503, 429 or 504.

**Cause.** At A, all clients of B were one client with one stream. Each rejected entry took three attempts in sequence, each of which may wait for a block, and all requests waited behind it.
The CheckTx queue then applied the refusal to every waiting request of B. But B has one open batch for each of its streams, so no order exists between them.

**Fix.** A follower names the stream of each batch in `tiercert-via`, as `sender=`. An upstream follower keeps a *group* of streams for the address, and a sender stays in one stream while that has any of its entries.
The group has the memory and the turn at the connections that the single stream had. A failure at the upstreams refuses only the same sender's requests in the CheckTx queue.

| Question | Chosen | Rejected, on paper |
|---|---|---|
| What names a sender | A token, which a follower derives from its client and the index of its stream | `X-Forwarded-For` names only the previous follower at the third level, and a proxy may rewrite it |
| Streams for an address | Up to 32, and further senders join the one with the least backlog | One for each sender ends the batching of a busy follower, and is unbounded. With 32 hash buckets, seven senders would block a fifth of the others |
| Connections | Several, only while less than half are in use, and while the open batches are smaller than a full one | One for the address leaves the attempts in sequence, which is the cause |
| The CheckTx queue | One for the address, as at a validator | One for each sender gives a forged token more turns at CheckTx |

**Result.** The valid transfers that were not accepted, of 200, on a busy machine:

| Case | Before | After | Median acceptance after |
|---|---|---|---|
| The report's script, three runs | 88, 90, 23 | 0, 0, 0 | 0.34 to 0.40 s |
| Three levels of followers | 48 | 0 | 0.31 s |
| 50 double spends a second from 200 addresses | not run | 0 | 0.52 s |
| B of release 0.5.0, which sends no token | 2 | 5 | 1.19 s |

**A regression of this fix.** A second test, by a model, gave A 32 connections, and 24 direct clients that used them. B's 32 streams then took one round trip each, in turns: the p99 of its clients rose from 0.37 to 2.14 s, and 4 got 429.
An address now has at most one stream for eight connections, and at least four. With 1,024 connections and 640 direct clients, the p99 still doubles, to 2.4 s. The table above is from before that limit.

**What remains.** A rejection by A's own CheckTx still pauses all of B's requests until a block. A first-level follower accepts in 0.04 s at the median.
Senders share streams again beyond 32, and while half of A's connections are in use, which 16 addresses can cause. The clients of a follower of release 0.5.0 always share one.

**Test.** `rejected_transaction_holds_back_only_those_of_its_sender` and `failure_at_the_upstreams_refuses_only_the_waiting_requests_of_the_same_sender`.
The other tests in `forwarding/tests/senders.rs` show the bounds, and the order in 100 random histories.
