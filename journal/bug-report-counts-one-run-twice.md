# One run counted as two repeats

**Found by** an independent test of the harness, by a model.

**Symptom.** The histories of a run were merged again in another order. The report had 2 repeats with 20 rounds, for one run of 10.

**Cause.** A copy was recognized by the equality of whole summaries, and floating-point sums depend on the order of the files.

**Fix.** A summary names its chain id, which identifies the run. Without one, the setup, the startup times and the rounds do. Histories are
sorted by host and age.

**Test.** `two_summaries_of_one_run_count_once_or_are_refused_if_they_disagree`.

**Cost and alternatives.** Two summaries of one run with different findings are refused, since choosing one could hide a violation.
