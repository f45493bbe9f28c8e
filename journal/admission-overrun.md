# Admission where every view overruns its slot

**Problem.** With the commit gate, `slow_hosts_cause_no_refusal_and_few_repetitions` refused one or two transactions in 2 of 10 seeds at the slowest host.
A trace of each refusal showed the start of the load, a block period of 1 s instead of 500 ms, and a backlog 1 to 7% above the window.
The window spans 4 s of blocks and counts every transaction that is not final, so a longer period uses up part of it without any queue.

**Fix.** The horizon grows by twice the overrun: once for the wait for the next block, and once for its round. Two fifths of the lifetime still bound it.
Nothing changes unless all of the last six blocks skipped a slot. Then 0 of 10 seeds miss, at each of the three host speeds.
