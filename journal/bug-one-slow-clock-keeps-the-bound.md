# One slow clock kept all correct clocks at `wrong_clock`

**Found by** an independent test of the core, by a model.

**Symptom.** All four clocks are 6 s behind, and three are then corrected. Those three validators report `wrong_clock` and answer 503, for what would be hours. Only the fourth is `ready`, and the slots follow its clock. 0.3.0 has the bug too.

**Cause.** `ClusterClock` keeps the lowest upper bound of any survey. Only a later slot dropped it, or five ping attempts without a plausible response. But proposers take their slots from that bound, and the slow clock always responds plausibly.

**Fix.** A later survey in which t signed clocks exceed the bound replaces it. One validator with that result suffices: t validators prepare its next block, whose slot drops the bound everywhere.

**Rejected.** A majority of clocks, or a bound that expires. With four of seven clocks ahead, those would propose blocks that no quorum prepares, and each would cost a view.

**Tests.** `wrong_clock::cluster_time_follows_t_clocks_that_are_set_forward`, and as its control `cluster_time_ignores_fewer_than_t_clocks_that_are_set_forward`.

**Cost.** No message. The further signatures are verified only if a result claims t such clocks. If t clocks jump ahead together in error, the chain now follows them even while a correct clock remains:
no validator can tell that from a correction. Setting them back then [halts finality](bug-k10-halt-after-clock-correction.md).
