# Near the CPU's limit, combining multiplied

**Found by** a model, on real processes: 120 validators in `individual` mode at share width 5, with 2% offline and 2% bad shares, under `taskset`.

**Cause.** Once the full certificate trails the preliminary one by `hedge_us`, every owner sends its share to a second checker, and then to a third. None can know that the first is only waiting for a core.
Each merger likewise reports to further coordinators, all of which start a merge, and each coordinator repeats its attempts. That work delays the next height, so the state lasts.
Timeouts grow with the lateness of timers, which was meant to prevent this. It does so in the simulator's round-robin hosts, where a block had 1.0 checks of each share on 3 cores. On Linux it had 1.75, probably because the scheduler favours a thread that has slept.

**Fix.** No timeout changes. The validator that would repeat the work decides, since it can observe whether its host has a core to spare.

- A job is *repeated* if its share came after a timeout while an earlier checker is not down, if it is a coordinator's further attempt, or if it serves another coordinator while a regular one merges too.
- The driver reports each job's CPU time and its wait for a core. A repeated job adds a debt of 100 times that wait, and of at most 1,000 times its CPU time. With idle cores it adds none.
- Above a debt of 5 s, repeated jobs are deferred, and the certificate then discards them. One starts after 3 s without a full certificate, whatever the debt.
- A merger keeps a coordinator's first request beside its latest one, so that the first attempt can complete while others defer the second.

| 4 cores of a machine with other load, one run each | Checks a block | CPU time of a block's shares | Median round | Rounds that timed out |
|---|---|---|---|---|
| Before | 206 | 1,379 ms | 5,985 ms | 0 |
| A draft whose budget covered no further attempts | 118 | 955 ms | 4,182 ms | 0 |

**Options that were not kept.**

| Option | Why not |
|---|---|
| A failure mark of any kind makes the next candidate's job a regular one | Built first. On a saturated host most peers are `Late` or `Withholding` for somebody: the test had 1.51 checks of each share, and has 0.99 with only `Silent` and `Unreachable` |
| The wait as the protocol thread sees it | Built first. At the peak on 24 machines a worker waits under 1 ms for a core, and a protocol thread 10 to 20, so real failovers would have been charged |
| A budget of hedges at the owner, as in [an earlier attempt](repetition-budget.md) | Not built. An owner cannot tell a failure from saturation, so a failure that needs a hedge at every height would exhaust it on idle hosts |
| The checker acknowledges a share | Not built. It needs a new message, and a faulty checker could acknowledge and withhold |

**Test.** `combining::workers_that_wait_for_a_core_repeat_few_checks_and_merges`, with `Process::job_wait_us`, and those in `repetition.rs`.

**Cost.** Where workers wait for cores, a role that answers probes and withholds can cost up to 3 s for each repeated job, until it is marked as failed. The timeouts still cause messages and probes.
