# As process 1, the node kept a zombie for each restart of a wrapped application

**Found by** an independent test, by a model, with the script `process-one-keeps-zombies`. Eight restarts left eight zombies.

**Cause.** It waited only for its direct children.

**Fix.** It waits for the whole process group. A process that has left the group is still not reaped.

**Test.** `node_that_inherits_orphans_leaves_no_zombie_of_a_wrapper`.
