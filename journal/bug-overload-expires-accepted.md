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

**Still open: the first moment of a sudden overload.** The script's clients fill every window within milliseconds, before any region sees the batches of another.
It now loses 2,703 of 45,921 instead of 22,392 of 66,232, and none that was sent after its first 10 s instead of 13,881. It still fails its limit of 1%.
`sudden_overload_of_all_lanes_is_refused_and_does_not_expire` is expected to fail. A sample of the lane's ids now shows how many entry validators share it, which
with a margin of 50% fixed that case for one region. Assuming that all validators start at once would refuse ordinary bursts on chains with long slots.
The next attempt should defer a submission with a short lifetime for one delay, until the other lanes are known.

**Cost.** The prediction has a margin of 50%, so a transaction may get 429 that would just have fitted. The test still fills over 84% of the blocks. It remains a prediction, and does not know the gas of final blocks.
