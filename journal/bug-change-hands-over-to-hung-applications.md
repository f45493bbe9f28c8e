# A change handed over to a set with too few applications

**Found by** an independent test, by a model, on real processes.

**Symptom.** Seven validators with two hung applications became six at once. The next epoch certified no result, and refused every submission.

**Cause.** Present members attested without a ready application, on the assumption that a change makes their failure no worse. A smaller set tolerates fewer failures.

**Fix.** The exemption is removed, as the manual already said. So a failed application stalls a change like a stopped node, until it is repaired or left out.

**Test.** `change_waits_for_the_application_of_a_present_member`.
