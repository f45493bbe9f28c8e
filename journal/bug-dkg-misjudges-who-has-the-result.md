# `dkg` left an interrupted operator behind, or waited for one that had left

**Found by** a model, when `operators_wait_for_one_that_was_interrupted_after_its_attestation` failed twice at a load average of 400 to 500, each time in another way.

## It left too early

**Symptom.** Operator 0 never waited for the killed operator 2. Its exit ended the quorum, so the others gave up after 20 s, and operator 2 would have got no share.

**Cause,** from the logs and the code. The node publishes a new epoch before the health of that epoch's validator. A status between the two had epoch 1 with the `down_validators` and the margin of
epoch 0, where no survey had missed operator 2 yet. `dkg` stops awaiting an operator as soon as one status of epoch 1 counts it as up. After a reordering, such a status also had the wrong indices.

**Fix.** A new epoch lists all its validators as down, with a margin of at most 0, until its own health is published. That first health says the same.

**Test.** `the_status_of_a_new_epoch_counts_no_vote_of_the_previous_one`.

## It waited for 10 minutes

**Symptom.** The resumed operator took the result and exited. The other three never saw it, and waited for their whole timeout.

**Cause.** It stayed for two surveys after it had seen all others. Its log shows that it counted itself as down during that time, and so no survey listed it.

**Fix.** The two surveys count only while the operator is up, or once the quorum has left. The limit of 10 minutes stays.

**Test.** None forces this order. The tests of `dkg` passed in 24 of 24 runs at a load average of about 400.

**Cost.** An operator that stays down now waits for as long as the others do.

## It did not wait for the last operator

**Found by** an independent test, by a model, on real processes, twice in two attempts.

**Symptom.** Three operators waited for the fourth, which started, attested and was killed. They exited with 0 and no warning, and the fourth never got its share.

**Cause.** `dkg` awaits no operator that was down and had not attested at the last poll of that step. The last attestation ends the step, so no poll saw it.

**Fix.** No more operators count as absent than `min_attestations` allows, which is none by default, or than the final count of attestations leaves.

**Open,** with a lower `--min-attestations`: if an absent operator starts while the last attester is down, the others take that attester for the absent one, and leave. An exact rule needs the final list of attesters, which no status has.
Waiting whenever the list is in doubt would hold every operator for 10 minutes for one that never comes.

**Test.** `operators_wait_for_the_last_one_if_it_is_interrupted_after_its_attestation`. On a slow machine its kill can come too late to show the bug.
