# One proposer made all validators refuse at long intervals

**Found by** a review of the [fix of K1](bug-k1-stale-ready-after-clock-correction.md), by a model, and shown in the simulator.

**Symptom.** With blocks every 5 s, a faulty proposer omitted all nonces. Its block became final, and every validator refused requests until the next one.

**Cause.** Only a nonce in a block showed its age, and the last covered nonce expires about 2 s after the next slot.

**Fix.** A validator that a final block has missed requests a survey, in which each peer signs that it cast no prepare vote for that view or a later
one over 2 s ago. t signers and the t voters of the proof share a correct validator. So the proof, and with it every commit vote, came after the
survey's nonce less 2 s. That time takes the place of a covered nonce. It applies only to final blocks, and the bounds of P5 and the simulator's check are unchanged.

| Rejected | Why |
|---|---|
| t signers that know no later view | That bounds the heights, and not the time of the last quorum of votes |
| No prepare vote without one's own nonce | The proposer can still omit f correct validators, and a lost path would cost a view |

A validator on a slow link also lost its nonces without any fault: it got a prepare proof before the block, and sent them for the slot that had passed.
The block's arrival schedules them again.

**Not covered.** Faulty gatherers or a silent region can delay the survey beyond the 2 s. At intervals up to 1 s there is no such survey, and it takes consecutive faulty
proposers, which can cause the same refusals by proposing nothing.

**Tests.** `proposer_that_omits_nonces_causes_no_refusal_at_a_long_interval` and the two tests after it, in `crates/sim/tests/simulator/nonces.rs`.

**Cost.** At intervals over 1 s, one more signature and verification in each survey, and up to a few surveys for each block that misses a nonce.
