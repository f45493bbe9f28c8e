# An operator that had attested could not resume `dkg`

**Found by** an independent test, by a model. It was killed just before the end, and repeated the command 30 s later. The others had finished and deleted the setup chain.

**Cause.** They served it for at most 20 s.

**Fix.** While the setup chain has a quorum, they wait up to 10 minutes for each attester, log whom they wait for, and name those that remain.

**A first version** kept the 2 s for which an operator stays after it has seen all others. The test then hung: the late operator left between two surveys, and the others never saw it. It now stays for two surveys.

**Rejected on paper.** No limit. An operator that takes the result and leaves unseen would hold all others for good.

**Tests.** `operators_wait_for_one_that_was_interrupted_after_its_attestation`.

**Cost.** With the default delay, every `dkg` takes 4.6 s longer. One operator can delay the others' result by 10 minutes. After that time it still needs `init --without-share`.
