# One budget for the work that peers cause

## The problem

Each peer could send 5 invalid inputs and 50 requests a second, whatever the size of the answers. With f = 333 that is 1,665 failed
pairings a second, most of a core. In the simulator, 10 peers drew 97 MB/s from a chain of only 1 MB.

## Options

| Option | Verdict |
|---|---|
| Divide each peer's limit by n | A lone validator that catches up would get a thousandth of the budget |
| One token bucket for all | Faulty peers empty it, and a correct one starves |
| A small bucket for each peer, and a shared one to borrow from | Under a flood, one answer of 3 MB leaves a correct peer in debt for two minutes |
| Queue the requests, and serve the peers in turn | A strict bound, but a correct peer waits for 333 answers of 3 MB each time. Invalid input cannot be queued, because it is known only afterwards |
| Debts that are repaid in max-min fair shares | Chosen. The others were rejected on paper |

The price is a burst: each peer without debt gets one answer, however large. For stored blocks, the node's queue and the
transport's limits absorb that. Debts are not stored, so each start allows another burst.

Shares and merge requests were requests before. At 1/333 of the budget that would have refused a correct coordinator, so the first
one at each height is free. Only messages back to the requester are charged, for the same reason.

The budget does not cover the transport, which reads and decrypts a message before the protocol can drop it. Nor does it cover
well-formed messages that cause no check and no answer, such as duplicate votes.

## Finding such faults with random seeds

Checks are batched and deferred, so the checker does not trace them to a message. It counts those that fail, those for blocks whose
hash the adversary marked as invented, and the cost of the answers to Byzantine validators. Failing seeds on the overlay of 0.2.0:

| Flood | Failing seeds |
|---|---|
| Forged relayed aggregates | 21 of 4,000 |
| False reports of held shares | 18 of 4,000, by the median time of a merge |
| Requests | 2 of 4,000 |
| Shares or votes for invented blocks, bounded by time like failed checks | 0 of 4,000 |
| The same, bounded by 4 for each faulty validator and view | 8 of 1,500 |

With f below 10, 2f² checks a block hide under any allowance for invalid input, so they needed a bound of their own.

The first check of latency applied to every flood. That was wrong: a flooder is rightly ignored, and its silence costs time. It now
applies to false reports alone, against periods in which the same validators are merely silent. It compares each validator's shortest
merge, because the median over all regions moved by 33 ms under a harmless flood.
