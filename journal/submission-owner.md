# One owner for each submission

**Problem.** The HTTP future, the mempool and the pool each held a part of a submission, and a refusal also stood for an unknown outcome. Independent tests by
models found 13 bugs from that: refused batches became final, refused nonces stayed used, accepted transfers were evicted, and one batch blocked a node.

**Decision.** One queue in the application's thread owns each request until its last outcome, and the HTTP future only waits for the result. The pool answers
`Accepted`, `Refused` or `Unknown`, and holds all but the refused. So the queue knows the pool's ids without asking it.

## A rejection against an outdated state

| Option | Result |
|---|---|
| Hold every check until the published blocks are committed | Not built. It delays valid transactions, and misses a proof from a node that is ahead |
| Check a rejected transaction again by itself | Not built. It falls behind the later ones of its batch |
| Pause the client at a rejection, and check its queue again after each Commit | Chosen. Valid transactions take as long as before, and a rejection about 100 ms |

The pause ends with the Commit of the slot in which the request arrived. The first version took that slot from the wall clock, [which was not enough](bug-slow-clock-rejects-next-nonce.md).

## Fair checks without a loss of throughput

Four validators ran on a machine that other work overloaded, old and new at the same time. Eight clients sent 24 batches of 32 at a time, and CheckTx took 0.5 ms.

| Step | Accepted a second | 0.5.0 | A light client's median |
|---|---|---|---|
| Each batch of checks is divided among the clients, and a Commit forwards checked parts. The mempool holds three quarters of an interval of rechecks. Eight batches at a time | 1,040 | 1,430 to 1,590 | 10 ms, against 150 |
| That bound discounts what the last block removed | 1,290 to 1,330 | 1,530 to 1,550 | 10 ms, against 500 |
| Checked parts are forwarded every 50 ms | 1,360 to 1,380 | 1,420 to 1,480 | 11 ms, against 520 |
| A turn is an equal part of 100 ms | 1,220 and 1,360 | 1,250 and 1,340 | 28 and 38 ms, against 550 and 620 |

The first bound counted entries that the next block removes before any recheck. After that was corrected, the guess was that the bound still caused the loss. More likely,
interleaved requests ended later, and so more of their entries were rechecked.

With the ledger and eight clients that each awaited a batch of 500, short turns lost 6 to 43%. Turning off the bound changed nothing. The likely cause is that all requests ended together,
and left the application idle. With the longer turns, three pairs gave 9,300, 6,500 and 8,100 a second against 5,800, 9,300 and 9,400. That noise hides a loss of a tenth or more,
and no idle machine was measured.

A request has at most one part at the pool, since no transaction may follow a refused one. Forwarding after every batch of checks would therefore cost a follower one more round trip for most requests.

## The intake without an application

`cargo bench -p tiercert-api --bench intake` with four threads, three runs each in turns on that machine, in thousands a second:

| | 0.5.0 | Now |
|---|---|---|
| Single transactions | 23, 18, 21 | 20, 22, 17 |
| JSON batches | 393, 413, 396 | 450, 462, 399 |
| Binary batches | 635, 810, 653 | 804, 706, 643 |
