# A summary of the beginning of a history covered all of it

**Found by** an independent test of the harness fixes, by a model.

**Symptom.** By the code, a report accepted a summary of an early copy of a history beside the whole history, whose later violations it then
omitted.

**Cause.** The summary listed only the id, which both copies have.

**Fix.** It also has the number of events of each unfinished history, and a report refuses it beside a longer copy.

**Test.** `summary_of_a_prefix_does_not_cover_the_whole_history`.

**Cost and alternatives.** The report reads unfinished histories. A finished one cannot grow, so its header suffices.
