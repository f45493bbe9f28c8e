# A follower reordered a client whose transactions an upstream rejected

**Found by** independent tests, by models, on real processes. It was the third report after [one fix](bug-follower-skips-rejected-resend.md).

**Symptom.** A client sent `[too cheap, first, second]`. One upstream had a higher minimum fee and rejected `first`, and `second` became final before it.

**Cause.** The follower asked an upstream to end a batch at a rejection only as an exception: for a resend, without an abandoned entry, for six blocks, over HTTP, and for a rejection by CheckTx.
Each condition left a variant. Reading showed two more. In a first attempt, one upstream could skip a transaction that the next then accepted, which real processes confirmed without any fault. And the answer that showed such a skip could be lost.

**Fix.** The exception is now the rule: every batch is strict. An upstream passes an entry only after the follower has *skipped* it, and no waiting request reports a skipped entry as accepted.
That holds whatever an upstream rejects, and whichever answers are lost. It covers too much gas, a distant expiry, a leaver's peers, and a follower between two others, which passes a rejection back.

| Question | Chosen | Rejected, on paper |
|---|---|---|
| Many rejections in one request | After three failed attempts, entries that nobody else holds go in one batch that is not strict. A lost answer makes them unknown | A round trip for each: 4,096 nonces behind a cheap one would block their address for 7 s |
| An entry that was never accepted, and keeps being rejected | It leaves the stream, with 504 or 503 | Keeping it costs a round trip at each resend. A mask in the header does not reach a leaver's peers |
| An accepted entry that keeps being rejected | It holds back the later ones | Any limit reorders, since the upstream that accepted it may return |
| A leaver's batches | Its peers treat all as strict | A new request, which a peer of 0.5.0 would drop |

**The same mistake elsewhere.** A refused copy took the acceptance of another client's original, although no pool had it in the order of the copy's client. It is now unknown.

**Cost.** None without rejections. The transactions behind a rejected one wait for up to three attempts, each of which may wait for a block. An accepted one that only an unreachable upstream takes blocks
its address until its expiry, at most 120 s. A leaver pays a round trip for each rejection, and one of release 0.5.0 does not continue past it.

**What remains.** An upstream of 0.5.0 ignores the token. A leaver's pool remembers at most eight senders of a transaction.

**Test.** `every_upstream_holds_a_prefix_of_the_accepted_transactions_through_rejections_and_lost_answers` draws 3,000 histories. The others in its file replace three tests of the earlier design.
`strict_batch_ends_at_a_rejection_and_at_too_much_gas`, `strict_batch_ends_at_an_expiry_that_is_too_distant` and `refused_copy_of_another_clients_accepted_transaction_is_unknown` show the other parts.
