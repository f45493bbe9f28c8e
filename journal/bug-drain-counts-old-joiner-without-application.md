# `drain` counted a joiner of release 0.5.0 whose application had failed

**Found by** the design of [an earlier fix](bug-drain-counts-attester-without-application.md), which left it open.

**Symptom.** A change to four validators waited for one attestation. An attested joiner ran 0.5.0, and its application hung. `drain` of another attester exited with 0, which leaves the next set 2 of t' = 3 applications.

**Cause.** A node answers the pings of the next set only while it can sign results and store votes. Release 0.5.0 echoes every ping, and the two answers were the same.

**Fix.** The answer to such a ping has another number than the ping, and an echo does not count. Release 0.5.0 never sends that ping, so it never gets the new number.

| Rejected | Why |
|---|---|
| Accept an echo on a chain without an application | That joiner also answers with a damaged disk |
| A flag or a release in the hello | It changes the wire format |

**Cost.** A healthy joiner of 0.5.0 counts as absent too. While a change waits, its joiners must be upgraded before the validators, which the error says.

**Test.** `echo_of_release_0_5_0_does_not_answer_an_availability_ping`. The tests have no executable of 0.5.0, so the case above ran separately with one, once for each build. `drain` exited with 0 before the fix.
It now fails with `2 running validators`, and succeeds after the joiner's upgrade and repair.
