# A leaver reordered transactions that two addresses had sent

**Found by** an independent test, by a model, on real processes.

**Symptom.** Two addresses sent one sequence to a validator that left the set. The first block of the next epoch had it out of order.

**Cause.** An entry of the pool kept only its first client, and a follower forwards each client's entries independently.

**Fix.** The pool remembers up to seven further clients of an entry, and each one's stream gets it. One common stream ahead of all others was rejected: a single stuck entry would delay every client.

**Test.** `inherited_transactions_are_in_the_stream_of_each_client_that_sent_them`.

**More than eight addresses.** The ninth was accepted and not recorded, so its stream at a leaver lacked that transaction. All entries now share room for 16,384 further senders, and beyond it a copy gets 429: a validator accepts
for a client only what it has recorded. A larger limit for each entry would only have moved the gap. A Bloom filter cannot list the streams to create, and would have put foreign transactions into them.
`inherited_transaction_precedes_the_next_one_of_its_twentieth_sender` and `copy_is_refused_once_the_pool_cannot_record_its_sender` show it.
