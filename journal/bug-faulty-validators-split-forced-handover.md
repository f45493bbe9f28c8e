# Faulty validators could stall a forced handover for good

**Found by** the design of [the forced handover](forced-handover.md#two-statements), which left it open.

**Cause.** A validator voted once it saw t endorsements. A faulty one showed its endorsement to one correct validator only, which then voted, while the others could still turn to a second statement and vote for that.
Each votes once in an epoch, so neither block got t votes.

| Option | Flaw |
|---|---|
| A validator that has voted tells the others to stay | A faulty one claims a vote for each statement, and pins both sides |
| Bracha's broadcast, where f+1 confirmations cause a confirmation | Confirmations must be revocable here. With faulty help, two groups then sustain each other's for different blocks |
| Confirmations that last for a fixed time | A faulty validator completes a quorum just before one of them lapses |
| Rounds with keys and locks | Needs no bound on delays, but three phases of new messages, and rounds that operators would have to advance |
| f+1 confirmations change the *endorsement*, and a vote waits until t confirmations have lasted (chosen) | Needs the bound on delays, for progress only |

**Fix.** `endorsements.rs` states the rule and its invariant. Only t endorsements cause a confirmation, so at most one block has a correct one. Before any correct vote, all correct validators endorse that block,
and no longer need the faulty ones to stay there. `epoch force approve` of another statement then fails, and names the block. A validator still votes only for what its own operator has approved, so the voting rule and its model are unchanged.

Release 0.5.0 blames the sender of an unknown message. So a confirmation is an endorsement of a reserved hash, which the real one follows. A validator that sends none counts as confirming for the vote, and never for the f+1.

**Cost.** The handover takes a hop and four times `max_delay_ms` longer, and twice as many endorsements.

**What remains.** Validators of 0.5.0 vote by the old rule. Messages that take longer than `max_delay_ms` just while an operator changes its choice can still split the votes.

**Test.** `faulty_validator_that_endorses_two_statements_does_not_split_the_votes`.
Four real validators, of which one, two or three ran 0.5.0, ended their epoch, and none blamed another.
