# A leaver reordered transactions that two addresses had sent

**Found by** an independent test, by a model, on real processes.

**Symptom.** Two addresses sent one sequence to a validator that left the set. The first block of the next epoch had it out of order.

**Cause.** An entry of the pool kept only its first client, and a follower forwards each client's entries independently.

**Fix.** The pool remembers up to seven further clients of an entry, and each one's stream gets it. One common stream ahead of all others was rejected: a single stuck entry would delay every client.

**Test.** `inherited_transactions_are_in_the_stream_of_each_client_that_sent_them`.
