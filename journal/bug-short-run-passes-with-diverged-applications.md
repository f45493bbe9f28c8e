# A short run passed although no two applications agreed

**Found by** an independent test of an earlier fix, by a model. Its script is `short-run-passes-with-diverged-applications`.

**Symptom.** With a random `app_hash` and two blocks, the run printed "results: 0 succeeded, 0 failed" for 381 final transactions, and exited with 0. By reading, so did a divergence in the
last seven blocks of any run, and applications that hung.

**Cause.** The check looked for evidence of a failure, eight uncertified blocks, and not for evidence of success.

**Fix.** Each host fetches a verified execution whose block has at least the last measured slot. The run waits until each node that should serve has a ready application that has
passed it. Whoever has not by the deadline is recorded, and availability is unverified. So it is if no final transaction got a result, which also covers old histories. The text counts the results that timed out.

| Rejected on paper | Why |
|---|---|
| Comparing the nodes' `app_hash` at the end | The status has none, and nodes are at different heights |
| Taking the awaited height from the applications | If all hang, they have all reached it |
| A violation instead of "unverified" | A slow application looks the same until eight blocks are uncertified |

**Tests.** `run_of_few_blocks_fails_if_its_applications_disagree` and `results_that_no_block_certified_are_unverified`.

**Cost.** A run with an application lasts one or two blocks longer. With a deadline below about one interval it may end as unverified.
