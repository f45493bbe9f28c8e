# A path of the maximum length made correct validators blame each other

**Found by** an independent review of the code, by a model, and shown on real processes.

**Symptom.** Three faulty validators of ten sent well-formed challenges. Every correct validator blamed its shard and itself, and a third of the slots had no block.

**Cause.** A gatherer accepted a path of 48 siblings, added its own, and so sent a message that its recipients rejected as invalid. It also charged its own
index for that, and then dropped its own messages.

**Fix.** A gatherer drops a path that it cannot continue within the limit. That covers the challenges and results of surveys, and the paths of a block's nonces.
A validator charges itself only for its own invalid votes, which fault injection causes. The simulator's adversary also lengthens challenges.

**Test.** `path_of_the_maximum_length_gets_no_correct_validator_blamed` in `crates/sim/tests/simulator/nonces.rs`. **Cost.** None: correct paths have fewer than 48 siblings.
