# The cost of a share was measured as 0

**Found by** an independent test, by a model, on a virtual machine. The page said "0 to 5.32 ms".

**Cause.** `measure_share_cost` took the fastest of up to 1,500 samples of the thread's CPU clock, assuming that noise only adds time. One sample of 0 decided it, and would have selected the widest share.
The likely source is the kernel's late subtraction of steal time. That was not traced.

**Fix.** Samples below half of the median are dropped, and then those more than 5% below the second percentile. The fastest of the rest counts, so an undisturbed machine measures what it did.

| Rejected | Why |
|---|---|
| The second percentile itself | A point cost 0.903 ms instead of 0.883 to 0.898, three times each, which selected width 5 instead of 6 |
| The median, on paper | A busy sibling thread adds 40% |

**Test.** `estimate_ignores_shortened_and_slowed_samples`.
