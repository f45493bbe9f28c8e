# A history's `max_delay_ms` was not checked

**Found by** a model, which set each integer field of a real history to four extreme values, and ran `bench check` with overflow checks. 2 of the 592 runs panicked, both for this field.

**Cause.** Only the genesis limited it, and the check takes its time bounds from the scenario in the history's header.

**Fix.** A scenario has the same limit of 10,000 ms.

**Test.** `history_whose_max_delay_would_overflow_the_bounds_is_refused`.

**Cost.** None.
