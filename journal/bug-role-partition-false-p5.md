# A partition by role could yield a false violation of P5

**Found by** an independent test of the harness, by a model. It took several hosts, and a view change or a pause of one harness at the fault's start.

**Cause.** Each host finds the holders of a role by itself. If they disagreed, only some links were cut, but the check assumed all.

**Fix.** Such a partition counts as possible, not as certain. An agreement between the hosts was rejected: with `--start-at` they have no connection.

**Test.** `partition_demands_a_refusal_only_if_the_hosts_agree_on_its_targets`.

**Cost.** That fault then tests no refusal. At first it passed silently, which a review judged to be a looser check. Now the run reports P5 as unverified.
