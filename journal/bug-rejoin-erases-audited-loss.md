# A host that rejoined erased the loss that an audit had found

**Found by** an independent test of the harness fixes, by a model.

**Symptom.** By the code, an audit after a power loss could show a signed height missing, and the check passed once the host had rejoined.

**Cause.** Only the last audit of a disk counted, and no store vote of a host that had joined late was checked.

**Fix.** A history records when its host joined. The last audit before each join is judged against the certificates that were observed
before it, and a later one against the blocks with a later slot.

**Test.** `host_that_rejoins_is_judged_by_the_audits_before_and_after_its_join`.

**Cost and alternatives.** Histories of 0.3.0 lack that time, and keep the exemption. The id of a history is no substitute, since it follows
the uncorrected clock of the host.
