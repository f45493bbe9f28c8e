# False reports displaced a substitute coordinator

**Found by** the simulator: seed 91002469 at fd9b773, with "false reports add 29868 us to a merge". That check compares the shortest merges. In its trace, most took 300 to 450 ms in place of 130.

**Cause.** A faulty coordinator dropped its merges, so the mergers reported to a [substitute](bug-merge-failover-backlog.md). Another regular coordinator lacked reports of t shares. A false
report completed them, and it requested sums for a merge that could not finish. The mergers took that for its recovery and forgot the substitute, so each height needed a timeout again.

**Fix.** If both have requested a sum, the entry is neither ended nor renewed. With that change alone on fd9b773, the seed's trace is the same until the flood's first block, and every merge of the flood takes at most 136 ms.

**Rejected on paper.** Renewing the entry would keep two coordinators for ever. Asking a doubtful merger before the others would add a round trip to healthy merges, where a sum often goes unanswered because another region was faster.

**Test.** `false_reports_do_not_displace_a_substitute_coordinator` in `crates/sim/tests/simulator/floods.rs`. Without the fix, the slowest round grows from 248 to 750 ms.

**Cost.** After a regular coordinator has recovered, the substitute may merge beside it for up to 60 s. If it has not, one failover recurs every 60 s of false reports.
