# Near the CPU's limit, combining multiplied

**Found by** a model, on real processes: 120 validators in `individual` mode at share width 5, with 2% offline and 2% bad shares, under `taskset`.

**Cause.** Once the full certificate trails the preliminary one by `hedge_us`, every owner sends its share to a second checker, and then to a third. None can know that the first is only waiting for a core.
Each merger likewise reports to further coordinators, all of which start a merge, and each coordinator repeats its attempts. That work delays the next height, so the state lasts.
Timeouts grow with the lateness of timers, which was meant to prevent this. It does so in the simulator's round-robin hosts, where a block had 1.0 checks of each share on 3 cores. On Linux it had up to 1.75, probably because the scheduler favours a thread that has slept.

**Fix.** No timeout changes. The validator that would repeat the work decides, since it can observe whether its host has a core to spare.

- A job is *repeated* if its share came after a timeout while an earlier checker is not down, if it is a coordinator's further attempt, or if it serves another coordinator while a regular one merges too.
- The driver reports each job's CPU time and its wait for a core. A repeated job adds a debt of 100 times that wait, and of at most 1,000 times its CPU time. With idle cores it adds none.
- Above a debt of 5 s, repeated jobs are deferred, and the certificate then discards them. One starts after 3 s without a full certificate, whatever the debt.
- While its jobs wait for a core, a merger keeps a coordinator's first request beside its latest one, so that the first attempt can complete while others defer the second.

The runs took turns on a machine with much other load, whose speed varied. Each value is one run, and in none did a round time out.

| Cores | Build | Checks a block | CPU time of a block's shares, ms | Median round, ms | Transactions of 1,511 that timed out |
|---|---|---|---|---|---|
| 8 | Before | 118 | 791 | 442 | 0 |
| 8 | After | 118 | 794 | 446 | 0 |
| 6 | Before | 119, 117 | 791, 809 | 473, 491 | 0, 0 |
| 6 | After | 119, 117 | 832, 823 | 501, 497 | 0, 0 |
| 4 | Before | 139, 206, 123 | 935, 1,379, 812 | 2,066, 5,985, 1,961 | 599, 1,511, 0 |
| 4 | A draft whose budget covered no further attempts, after the second of those | 118 | 955 | 4,182 | 1,484 |
| 4 | After, around the third | 101, 104 | 659, 753 | 2,294, 2,078 | 975, 723 |

The slowest round on 6 cores took 578 ms with the fix, and the collapse did not repeat there without it. On 4 cores it did so only while the machine was slowest, when just the draft existed.
**The fix bounds the work, and does not shorten a round on 4 cores.** Why transactions take about 10 s there, beside rounds of 2 s, is not traced.

**Options that were not kept.**

| Option | Why not |
|---|---|
| A failure mark of any kind makes the next candidate's job a regular one | Built first. On a saturated host most peers are `Late` or `Withholding` for somebody: the test had 1.51 checks of each share, and has 0.99 with only `Silent` and `Unreachable` |
| The wait as the protocol thread sees it | Built first. At the peak on 24 machines a worker waits under 1 ms for a core, and a protocol thread 10 to 20, so real failovers would have been charged |
| Separate jobs for hedged shares, and keeping the first request, also with idle cores | Built first, and **the rows "After" measure it.** It added jobs to each failover. With that timing, the last seed of `stops_are_harmless_with_30_percent_of_the_links_cut` had a refusal after a confirmed drain. That is not traced, and other changes of timing may show it again |
| A budget of hedges at the owner, as in [an earlier attempt](repetition-budget.md) | Not built. An owner cannot tell a failure from saturation, so a failure that needs a hedge at every height would exhaust it on idle hosts |
| The checker acknowledges a share | Not built. It needs a new message, and a faulty checker could acknowledge and withhold |

**Test.** `combining::workers_that_wait_for_a_core_repeat_few_checks_and_merges`, with `Process::job_wait_us`, and those in `repetition.rs`.

**Cost.** Where workers wait for cores, a role that answers probes and withholds can cost up to 3 s for each repeated job, until it is marked as failed. The timeouts still cause messages and probes.
