# A pause of the harness excused the halt before it

**Found by** an independent test of the harness fixes, by a model.

**Symptom.** The chain halted for 25 s, the harness was paused for 1.5 s and then interrupted, and the check found nothing.

**Cause.** The last gap of an unfinished run began at the end of the last pause of any host.

**Fix.** Each history with observers is split at its own pauses, and each part is judged.

**Test.** `unfinished_history_is_judged_for_as_long_as_its_harness_ran`.

**Cost and alternatives.** Pauses that leave no part longer than the limit still hide a halt. Such a run is incomplete, and its verdict is
never "yes" at the doubled size. Adding up the parts would blame the cluster for observers that are still reconnecting.
