# A run on shared cores was not marked as saturated

**Found by** an independent test of the harness, by a model, as a lead.

**Cause.** The utilization was that of all cores, or the run's own part of its cores. Under an affinity mask, other processes on the same cores counted in neither.

**Fix.** The host's utilization sums only the cores in the mask.

**Test.** `idle_cores_outside_the_affinity_mask_do_not_lower_the_utilization`. It cannot run on the old code, whose function had no mask.
