# Hung applications counted as ready

**Found by** an independent test, by a model.

**Symptom.** With the applications of two of four validators stopped, every status was `ready` with a margin of 1, while all submissions got 429.

**Cause.** Only a lag above 8 blocks made an application unready, and without t applications the chain stops at 8 uncertified blocks.

**Fix.** An application is also unready while one block has taken over 5 s and two intervals. The alert `TiercertResultsStalled` covers applications that run and disagree.

**Cost.** A node answers 503 during such a block, even if it is merely slow.

**Test.** `application_that_does_not_finish_a_block_is_not_ready`, and `deploy/prometheus-alerts.test.yml`.
