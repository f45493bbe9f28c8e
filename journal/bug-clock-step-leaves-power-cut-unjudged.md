# One step of 21 ms left the test of a power cut without a verdict

**Found by** an independent test, by a model, on 24 machines, without a script.

**Symptom.** After a power cut of all machines, one host's clock was stepped by 21 ms. Refusals, halts and store votes were not judged from then on, and the run was unverified.

**Cause.** [Every check that compares times ended at the first step](bug-clock-step-breaks-promises.md), whatever its size. Machines step their clocks when they boot, so that hit the one test that needs a boot.
A large backward step also discarded the times before the cut, which other processes had recorded.

**Fix.** Each such check judges the times before the first step exactly, as before, and then the whole run with a margin: the sum of the steps on the two worst hosts. Above 1 s the validators
themselves may refuse, so P5 stays unverified. Store votes are judged after any step. A process that ran from the start without a step has exact times, and a host cannot vote again
within 1.5 s of its last event, whatever its clock shows when it rejoins.

| Rejected on paper | Why |
|---|---|
| Ignoring steps below 25 ms | A voter may use all of that tolerance, and the next step has 30 ms |
| Counting every certificate of a process that lost power | Its host may have lost power long after the signer's host had rejoined |

**Tests.** `crates/bench/tests/histories/clock_steps.rs`. Three hosts on one machine were killed, audited and restarted, and one was then stepped by 21 ms: exit status 1 before, and 0 now.
With -20 s, only P5 is unverified. No real power cut has been run with the fix.

**Cost.** After a step of size S, the votes within S of a rejoin or an injected restart are not compared with the disks. No limit is met after any step, as before.
