# A faulty peer fails every drain (open)

**Found by** the design of [the drain](drain.md#cut-links), which accepted it. The command exits with 1 and names the peer. The chain is unaffected.

**Cause.** A peer that stops being ready during a trial objects, and one objection ends the trial.

**The attempt.** An objection only removed its sender from the trial's quorum, as a report of missing surveys does. The drain then succeeded beside a faulty peer of 7 validators.
But `drain_fails_for_the_only_peer_that_another_validator_reaches` failed: the command exited with 0, and left a correct validator without any link. The 21 other tests of cut links passed. It was not kept.

**No rule can pass both tests.** A faulty peer can drop every message except those of the draining validator, and run the correct code. Every other validator then sees exactly the run in which a correct peer has one link.
Waiting for f+1 objections, or testing whether the peer recovers after the trial, therefore confirms a stop that cuts a correct validator off, or is failed by the faulty one too.
A wrong confirmation ends a service, whereas a wrong refusal leaves the decision to the operator. [The manual](../docs/operations.md#stop-a-validator) says to block that peer's address.

**Test.** `faulty_peer_that_objects_to_each_trial_prevents_no_drain` is expected to fail.
