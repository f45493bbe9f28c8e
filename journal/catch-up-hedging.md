# A slow answer and a lost request

**Problem.** For 16 s a validator heard only one peer, 5 s late. After the network had healed, it stayed at one height for 55 s, and
then fetched 133 blocks in 0.6 s. One timeout served two purposes: when to ask another peer, and when to give up. It grew with every
late block and every timeout while certificates arrived, up to 60 s, and a lost request held the next height for all of it.

The timeout has to grow on a slow link, or repeated requests for 2 MiB blocks fill that link. The protocol sees no partial
transfer, so it could not tell a slow link from a lost request.

| Option | Result |
|---|---|
| A fixed short timeout, or a lower cap | Not built. With fair sharing, the number of duplicate transfers grows exponentially with the time of one block |
| Reset the timeout when fresh certificates arrive | Not built. They also arrive on a slow link, and behind a one-way partition |
| Count any message of the peer as a sign that it got the request | Not built. Behind a one-way partition every peer is heard, and none gets a request |
| **An acknowledgement before the blocks, and two deadlines** | Chosen. One small message for each request |

An overdue request stays open, and another peer is asked too. That deadline follows the lower of the last two distinct peers' times
for a block, so one peer cannot raise it. It counts from the start of the request, so a peer cannot send each block just in time.

| Simulated, `crates/sim/tests/simulator/catch_up.rs` | Before | After |
|---|---|---|
| Caught up 3 s after a one-way partition of 10 to 60 s | No | Yes, 6 of 6 |
| Caught up 3 s after hearing only a slow peer for 10 to 60 s | No | Yes, 6 of 6 |

On real processes, the slowest recovery of the independent check fell from 57 s to 6.2 s (3 seeds, on a busy machine).

`late_answers_do_not_congest_slow_links` checks that the repeated requests do not fill slow links.

The repair of damaged blocks shares these requests, but ignores acknowledgements: see [catch-up.md](catch-up.md).
