# One start without the data directory made the intact log look old

**Found by** an independent test of the operator's tools, by a model. Two of four validators started once on empty directories during a halt. After their directories were put back, both logs showed `lost`, and the halt was permanent.

**Cause.** A lost log cast store votes and the commit votes of rule 5 before any peer had answered. A certificate with such a vote is evidence against the real log, which lacks it.

**Fix.** Until its peers have answered, no log casts a store vote, and one that is lost or a copy casts no commit vote of rule 5. It still sends shares, which are no evidence.

**Test.** `start_without_the_disk_during_a_halt_does_not_outdate_its_log` in `crates/sim/tests/simulator/lost_logs.rs`. On the old code it fails on the three votes, not on a halt. The conformance model expects the same silence.

**Cost.** Such a validator helps with no certificate until t peers run. It counts among the f anyway.
