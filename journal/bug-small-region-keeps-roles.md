# The only validator of a region kept its roles until it exited

**Found by** an independent test of the operator's tools, by a model. After SIGTERM the handover ran to its limit of 8 s, and the exit then cost a slot.

**Cause.** A validator hands over by sending no commit votes, which the other aggregators of its region report. A region of one has none, and in a region of
two the remaining votes are too few to count as a report. The proposers then went by its prepare votes, or by the last report.

**Fix.** An aggregator that hands over tells the next four proposers, which leave it out of their reports. It can remove only itself. The handover takes
1.5 s in the simulator, and costs no slot. Other validators have no connections to the proposers, and enough witnesses.

**Tests.** `only_validator_of_a_region_loses_its_roles_before_it_exits` and `one_of_two_validators_of_a_region_loses_its_roles_before_it_exits`.

**Cost.** A new peer message.
