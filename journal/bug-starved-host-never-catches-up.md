# The catch-up tree of a host had a cycle and no root

**Found by** an independent test, by a model, as one of four causes for a starved host that stayed behind. The other three, above all the waits that grew with the lateness of timers, are in [starved-catch-up.md](starved-catch-up.md).

**Cause.** A term without gain rotates a member's order of its cell. Members whose terms ended differently used different orders, so each found a predecessor, and nobody asked another host for up to 16 s.

**Fix.** Each query already names its sender's parent. A member follows those from its own parent, and acts as the root if they lead back to it through higher indices only. That choice depends only on higher indices, so the choices settle
within one round of queries for each member. Three rounds were a wrong guess: the test found a cycle that needs more. If its lowest member runs 0.5.0, it lasts until the term ends, as before. A fixed order with exclusions has no cycle either, but a slow root would then never become a leaf, so it was not built.

**Tests:** `every_member_reaches_a_root_whatever_the_offsets_are`, and `starved_host_catches_up_after_a_stall`. From 10 to 20 s after a stall, that simulated host was not ready for 100% of the time with 68e0e4c2,
and now for 2% at the median of 4 seeds and 17% at worst. With this fix alone the script failed on real processes: that host was ready for 12 and 55% of the time, against a limit of 60%.

**Cost.** One walk along the parents in each poll of a catch-up, not measured. No message is added or changed.
