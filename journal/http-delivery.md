# Delivering finality to HTTP clients

**Problem.** The time from a certificate's publication to its bytes on a subscriber's socket is part of every measured
round. The same validator may hold 750 waits per block (15% of 10,000 transactions a second), old-block readers and clients
that never read, and none of them may cost the protocol thread anything.

**Design.** Subscribers are cursors over heights, with no queue. The protocol thread wakes one relay task, which wakes the
clients on the HTTP thread. These alternatives were rejected by reasoning and not built:

| Option | Why not |
|---|---|
| A broadcast channel or a queue per subscriber | The protocol thread pays for each subscriber, and a full queue must skip or disconnect. Replay needs the cursor anyway. |
| Each waiter looks its id up in the transaction index after each block | Without the expiry a lookup visits up to 187 buckets, under a lock that the protocol thread needs for writing. |
| hyper's header timeout, and a timeout on socket writes | The first also closes idle keep-alive connections. The second misses an HTTP/2 client that withholds flow-control credit. A guard on each response chunk covers both protocols. |
| Reserving request memory by `Content-Length` | 64 clients that declare 128 KiB and send nothing would block all submissions. |

**Streams before waits.** The first version woke streams and waiters through one `watch` channel, on the wrong guess that
waiters are too cheap to matter once their audit paths are ready. Each still serializes and writes its own response, and the
subscriber was queued among them. The relay now wakes the streams, yields, and then wakes the waiters.

`cargo bench -p tiercert-api`, three alternating runs of 100 blocks, on a 32-core machine with a load average of 300 to 520
from other work, which explains the wide tails:

| Version | Subscriber beside 750 waits, p50 | Its p99 | Last of the 750 proofs, p50 |
|---|---|---|---|
| One signal | 7.06, 5.90, 6.55 ms | 16.3, 15.0, 14.5 ms | 31.6, 27.7, 30.6 ms |
| Streams first | 0.50, 0.59, 0.80 ms | 6.3, 4.1, 5.7 ms | 29.9, 29.4, 29.3 ms |

**What is left.** Fan-out costs about 27 µs per subscriber, the client's read included, and is serial: 5,000 subscribers on one
validator add 130 ms for the last one. The 750 proofs take 40 µs each, the client included. Neither was profiled. The
likely cost is one socket write per event or proof, since `h2` flushes after each data frame above 256 bytes.
