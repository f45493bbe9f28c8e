# The refusal of a copy evicted the accepted transfer and its successors

**Found by** an independent test, by a model. After a resent copy got 429, the pool fell from 30 transactions to 11, and the sender's next nonce got 400.

**Cause.** A refusal withdrew by id, although an earlier request had put that id into the pool.

**Fix.** The mempool counts the requests that await an outcome for each id, and records whether any has pooled it. It withdraws an id only if neither holds. Asking the pool instead would miss a copy that still waits for admission.

**Cost.** One more hash table operation for each check and each outcome.

**Test.** `refused_copy_withdraws_neither_an_accepted_transaction_nor_a_waiting_one` in `crates/application/tests/application/submissions.rs`.

**The script** needs a refusal, and a single new transfer now waits for admission instead. Its adapted copy sends 200 before the copy, which is of nonce 45, and lets the pool drain between rounds.
Its verdict is unchanged, and it fails on 0.5.0 in 5 of 5 rounds.

The unchanged script is outdated: it needs 429 for a sender's only transfer behind a backlog of five blocks. That submission now waits for up to 2 s, and the backlog frees a block's room sooner. To refuse it would bring back
the refusal of light clients beside a heavy one. `refusal_of_a_batch_with_copies_evicts_no_accepted_transfer` runs the case on real processes with the ledger, and requires real refusals.
