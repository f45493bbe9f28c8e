# Stale answers after clocks were corrected

**Found by** the simulator (seed 41095432), and shown on real processes by an independent test of recorded histories, by a model.

**Symptom.** Seven clocks were 8 s behind, and five were corrected. The other two validators got everything 8 s late, stayed `ready`, and served
1,110 `latest` answers that were up to 8 s old. No validator was Byzantine. P5 and the simulator's check had been narrowed to exclude the case.

**Cause.** Readiness compared slots with an upper bound on the peers' clocks. The bound of a survey never expired, and the ping that was to notice
a correction asked one peer, whose clock could be uncorrected too. Any rule of that kind needs fresh evidence from more than f peers, all the time.

| Option | Result, by reasoning unless stated |
|---|---|
| A survey every second, with f+1 clock readings | Still assumes clocks. A signature and a pairing a second everywhere |
| The same with t signers and no clock | Sound. The same cost, and every gatherer must work when f validators have just failed |
| Pings to a random sample | Telling a third from two thirds takes about a hundred peers |
| The block commits to an aggregate with the validator's last vote | Sound, but a pairing for each block, and a late voter is in no aggregate |
| **The block commits to a Merkle root of nonces** | Chosen. The t prepare votes that exist anyway are the fresh answers |

**Fix.** Each vote carries a nonce. A shard's combiner sends their root to the next proposer, which puts the root of all into the block's
metadata and returns the paths. A block that covers a nonce is younger than the nonce, on the validator's own monotonic clock. That time replaces the
slot in the rules of readiness. Pings and surveys only find a wrong clock. P5 has no assumption on wall clocks at all, and the simulator checks it without exception.

The limit on the slot of a prepared block is gone too. A nonce that comes back in a prepared block has passed from the validator through t
voters and back, so they reached each other after it was issued.

An independent test of this fix, by a model, found refusals at long block intervals, where one block without the nonce exhausts the bound: with one link down,
with two regions cut, and with a proposer's clock 300 ms ahead. Such intervals use an earlier second nonce, other gatherers, and a relay in each region.

**Tests.** `crates/sim/tests/simulator/nonces.rs`. `clock_bounds.rs` has its limit of 2 s again, which had been raised to 9 s.

**Cost.** Metadata version 4, with 32 bytes more in each block, which earlier releases cannot decode. A vote has 33 bytes more. Each validator gets one path
a block from each of its combiners, and no signature is added. A nonce is up to one view older than its block, so a validator refuses about 0.3 s sooner
in a stall. A faulty proposer can omit nonces, which counts against readiness like a view without a block.
