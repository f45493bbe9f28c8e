# A source dropped duplicates without charging their sender

**Found by** an independent test of a model, which failed again in 2 of 5 runs.

**Symptom.** A faulty peer that started a new stream with each message took half of a source's core.

**Cause.** The source dropped a duplicate at once, so its queue never filled, and only other dropped transactions were charged.

**Fix.** Within eight slots, a sender's duplicates are free up to the price of the transactions that were new to the lane or became final. It pays for the rest. Charging all would refuse correct validators whose clients submit each transaction everywhere.

**Test.** `source_stops_reading_a_peer_that_repeats_final_transactions` in `crates/sim/tests/simulator/selection.rs`. Without the fix it reads all 200 messages.

**Cost.** One counter for each entry validator of a source.
