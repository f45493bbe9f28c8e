# An overload was accepted beyond what the blocks could take in its lifetime

**Found by** an independent test, by a model.

**Symptom.** With a lifetime of three block intervals, a third of the accepted transactions expired on a healthy chain.

**Cause.** Admission compared the lifetime with the time of the last finished transaction, which rises only after the backlog has formed.

**Fix.** Each submission is also compared with the predicted slot of its block. The prediction is the larger of two: from the open batches of the lanes, and from the pool and the part of the latest block that the others left.

| Prediction | Expired in the test, of about 15,000 |
|---|---|
| None | 1,280 |
| The lanes alone. They are short just after a block, when all entry validators get credit | 872 |
| Also the latest block | 9, all at the start |
| Also assuming that the other sources hold back as much as this one | 0 |

**Test.** `overload_of_short_lifetimes_is_refused_and_does_not_expire` in `crates/sim/tests/simulator/selection.rs`.

**The first moment of a sudden overload.** The script's clients filled every window within milliseconds, before any region saw the batches of another. So the credit now pauses while the load rises
so fast that it would expire if that of every validator did. Each accepted transaction counts with its part of the free blocks of its lifetime, and the sum of 0.3 s may exceed that of the 0.3 s before by this
validator's part of a block. A steady load never pauses, and a pause defers submissions without refusing them.

| Rule | One lane: expired of about 6,000 | Three lanes |
|---|---|---|
| None: the bound of the tests | 1,300 | 1,300 |
| A part of 1/n of all blocks of the lifetime | 0 in 4 seeds | Up to 172, in 3 of 4 seeds |
| The part by its lane, since lanes get equal parts | 0 in 24 | Up to 223, in 9 of 24 |
| Only the blocks that the backlog leaves free | 0 in 24 | Up to 135, in 5 of 24 |
| **Half a block less** | 0 in 24 | Up to 212, in 2 of 24 |

**Still open.** In those seeds the load lasts across a slot. The later transactions have one more block, and probably take their lanes' parts of the last block of the earlier ones.
`sudden_overload_of_all_lanes_is_refused_and_does_not_expire` is expected to fail.

**An attempt that was undone.** Commit 9a985593 sampled the lane's ids to find how many entry validators share it, with a margin of 50%. That fixed the case of one lane, and the script
lost 2,703 of 45,921 instead of 22,392 of 66,232. But the sample was a ratio of counts that multiplied bytes. An independent test, by a model, then had 80% of a light client's transactions refused beside an
overload at other validators, where 0.5.0 refused none. `light_client_is_not_refused_beside_an_overload_at_other_validators` covers that. The script was not measured again after the undo.
Assuming that all validators start at once would refuse ordinary bursts on chains with long slots.

**Cost.** The prediction has a margin of 40%, so a transaction may get 429 that would just have fitted: 4 to 9% of a load of 85% that moves between validators, with lifetimes of seven intervals. The test still fills over 84% of the blocks. It remains a prediction, and does not know the gas of final blocks.
