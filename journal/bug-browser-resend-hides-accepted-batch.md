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

**Not covered.** A copy that arrives after the original has ended is accepted if the pool has it. But a node that is not ready refuses it, as does CheckTx's timeout. No client can see a browser's repetition, so its documentation says so.

**Test.** `refused_copy_shares_the_outcome_of_a_waiting_original_whose_client_has_gone` in `crates/api/tests/server/outcomes.rs`.
