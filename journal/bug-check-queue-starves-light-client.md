# A heavy client delayed the checks of all others by 10 s

**Found by** an independent test, by a model. With a CheckTx of 1 ms and 200 batches in flight, a light client waited about 9 s or got 504.

**Cause.** The checks had one queue for all clients, without a timeout. Only the admission after them was fair.

**Fix.** Clients take turns, and what has waited for 2 s gets 429. Beside eight heavy clients, a light one now waits a median of 30 to 40 ms, against 550 to 620. See [one owner](submission-owner.md).

**Cost.** A heavy client's answer can take 4 s, since the admission has its own 2 s.

**Test.** `clients_take_turns_at_the_checks` in `crates/application/tests/application/submissions.rs`.
