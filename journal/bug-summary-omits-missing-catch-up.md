# The text summary omitted a fault whose targets never caught up

A lead of an independent test of the harness and monitoring, by a model.

**Cause.** It listed only faults with a catch-up time, since the summary did not say which faults need one.

**Fix.** `expects_catch_up` says that, and the line reads "catch-up not observed".

**Test.** `text_names_a_catch_up_that_was_not_observed`.
