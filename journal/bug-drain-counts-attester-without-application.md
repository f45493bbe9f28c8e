# After a confirmed drain, the next epoch certified no result

**Found by** an independent test, by a model. A change to four validators waited for one attestation, and the application of an attester hung. Another attester drained with exit status 0 and stopped.
The next epoch had 2 of t' = 3 applications, and refused every submission. That happened with a joiner and with a present member.

**Cause.** The [count of running attesters](drain-during-change.md) took a vote or a pong as enough. Neither depends on the application.

**Fix for a present member.** Surveys already tell whose application is not ready. On a chain with an application, a member now counts only if a survey of the trial lists it with one.
A present member can attest without its application, so one that has not attested yet is subtracted from the attestations that the change still needs.

**Fix for a joiner.** A node answers the pings of the next set only while its application is ready. A flag in the pong would have changed the wire format. These pings now have the number 0, which release 0.5.0 answers and never sends.
The pings that detect a duplicate key begin at 1, and are always answered. A peer without a connection misses its pings too, so that a restart does not make it count for 5 s.
The connections that an attestation requires do not depend on pongs, since failing applications must not block a change that replaces them.

**Tests.** `member_without_application_counts_as_absent_before_and_after_its_attestation`, `drain_counts_a_joiner_without_application_as_absent` and `a_connected_peer_answers_pings_only_while_it_is_available`.

**Cost.** While a change waits, each failed application of the next set takes the place of one drain of an attester. The drain of its own node is judged as before. A member that votes, but that no survey of the trial lists, counts as absent. No format changes.

**Limits.** A joiner of release 0.5.0 answers whatever the state of its application, and a set of more than 41 is only sampled. A joiner counts for up to about 10 s after it has found its application not to be ready.
