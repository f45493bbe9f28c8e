# Two claims of gas for one transaction emptied every block

**Found by** an independent test, by a model.

**Symptom.** A faulty source offered one transaction twice. Each block then held only its own, and all accepted transactions expired.

**Cause.** The proposer fitted the feeds with the lower claim. Its last loop met the higher one, and ended the block there.

**Fix.** That loop only removes duplicates.

**Test.** `two_claims_of_gas_for_one_transaction_displace_no_other_feed` in `crates/sim/tests/simulator/selection.rs`.

**Cost.** A block may exceed its gas by a false low claim, as it could before. That is no rule of validity.
