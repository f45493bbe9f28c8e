# `mark-restored` succeeded on an unmounted disk

**Found by** an independent test of storage, by a model. A rolled-back machine started its validator before the data disk was mounted. `mark-restored` then exited with 0,
and after the mount the old log started without a mark.

**Cause.** That start had written a lost log into the mount point, and the command accepted any log.

**Fix.** It exits with 2 for a lost log, with the same hint about the mount as for a missing one.

**Limit.** It still accepts a log that has recovered in the mount point, which it cannot tell from a restored backup. The operator must delete that one.

**Test.** `the_lost_log_of_a_start_on_an_empty_mount_point_is_not_reported_as_marked`.

**Cost.** It also exits with 2 for a restored backup whose log is damaged, and says that this needs no mark.
