# A copy of a waiting batch was refused, and the original became final

**Found by** an independent test, by a model. Chromium repeats a POST after a reset, and `fetch` shows only the second answer. 1,304 of 4,827 results with `overloaded` were final.

**Cause.** The first request continued at the admission, and filled its client's part of the queue. The node knew copies only of pooled transactions, so it refused the second request at once.

**Fix.** The HTTP layer keeps the ids of its open submissions, also after their clients have gone. A copy takes its usual way. If it is refused or rejected, it waits for the original and takes that outcome.
That is one rule for CheckTx, the admission and a follower's stream.

| Option | Verdict |
|---|---|
| A set of waiting ids in each of the three queues | Three rules, and a gap wherever a transaction moves between them |
| Hold the copy until the original ends, and submit it then | The client's later requests would overtake it |
| Answer `timeout` for every copy | Two refused requests would both be unknown, and a wait would last until its timeout |

**Cost.** One task for each request, and one table entry for each transaction. A request from a follower never waits for an original, since two followers may list each other.

**A copy after the original has ended.** A node that was not ready refused that, as did CheckTx's timeout. The node now remembers for 130 s or more what requests with `Origin` have passed on, and answers
such a request with `timeout` for those. That takes up to 5 MiB. Beyond 200,000 transactions in that time, every refusal for a browser is `timeout`.
A refusal before the body is parsed concerns the whole request, and in a browser the client counts that as an attempt with an unknown outcome.

| Option | Verdict |
|---|---|
| The client reports no refusal in a browser | Complete, but a page could no longer tell an overload from a lost answer |
| Remember the transactions of all clients | 3 million ids at the peak, and an ordinary resend to a node without a quorum would lose its 503 |
| Remember a hash of each request | The copy's outcome must be exact for each transaction, also if the original's client has gone |

**A copy that reaches another process,** behind a load balancer, after a restart, or at a node of 0.5.0, escapes all that. A page cannot see a repetition, and no process knows what another has accepted. So the client now takes the first
option too: in a browser, `submitBatch` reports each refusal as `timeout`. The endpoint's answer is the error's `cause`, by which a page still recognizes an overload. The node's rule stays, for pages without this client.
`submit-batch.test.ts` shows it.

**Test.** `browsers_copy_is_not_refused_after_the_original_has_ended` and `refused_copy_shares_the_outcome_of_a_waiting_original_whose_client_has_gone` in `crates/api/tests/server/outcomes.rs`.
