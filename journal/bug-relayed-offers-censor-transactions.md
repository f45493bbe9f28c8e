# A faulty source evicted the offers of the sources that relayed its own

**Found by** an independent test, by a model.

**Symptom.** The median wait for a slot rose from 0.25 to 3 s, and one in eight transactions with a lifetime of 10 s expired.

**Cause.** A proposer took a relayed stream for the relay's. It replaced the relay's own streams, and charged it for useless transactions.

**Fix.** The low 16 bits of an offer's stream id name its origin. Streams of another origin have their own four slots, their own account, and the weight of one validator. A relay passes on no stream that names itself.

A new field would have needed a new version of the peer protocol. Relaying only later segments would have kept a distant region from every proposer at short block intervals.

**Test.** `offers_that_a_faulty_source_relays_displace_no_offer_of_the_relay` in `crates/sim/tests/simulator/selection.rs`. Without the fix the median is 1.4 s.

**Cost.** A stream id has 48 secret bits instead of 64. A proposer may hold four more streams for each source, of at most 2 MiB. During a rolling upgrade, the offers of 0.5.0 count as relayed, which matters only in full blocks. A faulty source can still displace other relayed streams.
