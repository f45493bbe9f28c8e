# A validator that cast no store vote counted in the margin

**Found by** a model, from reading. With damaged heights or files, a validator withholds its store votes. It still signed in surveys that it votes, so a stop within `quorum_margin` could halt level saved.
The same mistake was in `drain`: its signature in a prepare proof made it a running attester of the next set.

**Fix.** Such a validator signs the fact that one without an application signs, which 0.5.0 also subtracts from its margin. During a change, only a survey makes an attester count, and a joiner with damage answers no ping.

| Rejected | Why |
|---|---|
| It signs no voter's fact | `epoch force report` needs t listed voters, so damage would also prevent a forced handover |
| It is not `ready` | Its answers are right, and it finalizes transactions. Damage on all validators would turn a pause of level saved into a refusal of every request. A validator without a share is `ready` and down too |

**Tests.** `validator_that_casts_no_store_vote_is_down_until_its_repair` and `attester_that_casts_no_store_vote_counts_as_absent`.
