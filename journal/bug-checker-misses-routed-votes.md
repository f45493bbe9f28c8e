# The simulator's checker does not see a vote that travels only on a route

**Found by** the simulator: seed 160017646 reports that a validator sent a commit vote before it was durable. **The report is false. The fault of the checker is open.**

**Cause.** The checker collects votes from the messages that their signers send, and does not unwrap `Routed`. A commit vote that waits for an echo goes out on its route alone.
That vote completed a certificate for height 8, which made height 5 final. So the checker took a share of rule 5 for one of rule 3, which must be logged first.
The gap also works the other way: such a vote is not checked against its signer's disk when it first leaves.

**Tried.** If `check_message` unwraps a routed `Vote` or `Votes` at its origin, the seed passes. That change came too late for a run of all tests, and is not in the code.
It can alter other seeds, since the adversary assembles certificates from the checker's votes.
