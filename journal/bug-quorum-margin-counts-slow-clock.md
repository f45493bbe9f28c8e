# The quorum margin counted a validator that could not prepare

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** One of four clocks was 60 s behind, and all four validators reported a margin of 1. Stopping one, as the upgrade procedure allows, halted finality.

**Cause.** The margin was the size of the active set, which exists to pick roles. That set follows prompt commit votes, and a validator that
prepares nothing still casts one for each final block. During a halt, the margin counted every peer that answered a survey, also those with a lost log.

**Fix.** One survey runs in every period of 3.3 s plus 5 ms for each validator, and the regions take turns to request it. A validator signs a third
fact in it, `Voter`, only if it can cast a prepare vote. The margin counts the signers of the last three periods, and nothing else: not the reports of
blocks, and not the transport. A survey's nonce bounds the age of each answer, and no gatherer can add a signer.

| Rejected | Why |
|---|---|
| Keep such a validator out of the reports | A slow validator is in no report either, and a report always lists t |
| Count the signers of prepare proofs too | Tried. A validator that hands over prepares but does not commit. They only keep the margin of a `ready` validator from being negative |
| Drop a validator at once when it leaves the active set | A validator at the limit of promptness would be listed as down again and again |

An independent test of this fix, by a model, found that it counted a disk whose syncs took 3 s, and a hung one for a whole long block interval. The limit was
2.2 s plus the interval, on the outstanding sync only. It is 500 ms, on the last syncs too. [Links](bug-margin-ignores-links.md) have a test of their own.

**Tests.** `crates/sim/tests/simulator/margin.rs`. `healthy_cluster_sends_no_queries_for_ten_minutes` became a test that allows one survey a period.

**Cost.** In each period a validator has about seven more messages, three signatures and one or two verifications. A crash shows in the margin after 7 to
10 s with 4 validators, and up to 25 s with 1,000. The reports showed it after about 2 s.
