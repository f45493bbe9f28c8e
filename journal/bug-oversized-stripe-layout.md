# A faulty proposer could have 24 copies of a full block kept

**Found by** an independent review of the code, by a model, and then shown in the simulator: one proposal of 256 KiB pinned 6.4 MB. At the default block size that is 192 MiB for each proposal.

**Cause.** A layout could have one data stripe and 23 of parity, each as large as the body, and every authentic stripe is stored.

**Fix.** A layout has at most four stripes for each data stripe, which is the most that a correct proposer sends, unless the body is at most 1 KiB.

**Test.** `proposal_with_24_stripes_of_a_whole_block_pins_no_memory` in `crates/sim/tests/simulator/signed_input.rs`. **Cost.** None.
