# The margin of a large set took untested links for working

**Found by** an independent test of the quorum margin, by a model.

| Trigger | Margin, and what the links allow | Cause | Test |
|---|---|---|---|
| 7 faulty gatherers of 22 omit `Fact::Unreached` | 7, at most 6 | No report meant no failed link | `gatherers_that_omit_reports_of_cut_links_do_not_raise_the_margin` |
| All of 22 restart while links are cut | Likewise | A new process reported none | `restart_does_not_raise_the_margin_of_a_large_set_above_what_the_links_allow` |
| A tenth of the links of 100 validators failed 19 s ago | 30, 24 | A third of the validators had to find most of their failed links | `margin_of_a_large_set_covers_cut_links_before_the_sweep_ends` |

**Fix.**

- `Fact::Voter` now also states that the probes show no failed link. Any other voter signs `PartiallyConnectedVoter`, and reaches nobody unless a recent `Unreached` says otherwise.
  So an omission only lowers the margin, a healthy survey needs no further check, and a reserved one needs two.
- A new process probes at least 8 peers at once, and reports nothing until each has replied, is down or is unreached.
- A newly failed link outdates all earlier replies. The validator extrapolates to those peers, and probes 15 in each period until it has tested all again.
- [The new rule](bug-majority-margin-allows-slow-stop.md) pools the samples: k high reports lower the margin by k. If each validator loses k of n peers, about k probes fail in each period, whatever n is.

| 500 validators in the simulator, one seed, periods of 5.8 s | The rule gives | Highest margin in period 4 | In period 12 |
|---|---|---|---|
| Each loses 9 peers | 157 | 154 | 112 |
| Each loses 49 peers | 117 | 65 | 0 |
| 1 ignores probes | 165 | 166 | 159 |
| 10 ignore probes | 156 | 158 | 113 |

Without faults, all 500 showed 166 from 4 s after their start. These runs preceded the last two rows of the next table.

| Tried or rejected | Why not |
|---|---|
| A signed count of 0 beside `Voter` (on paper) | One more check in every survey, and a flood would lower a healthy margin to 0 |
| A whole sweep at each start (on paper) | A million handshakes with 1,000 validators |
| All sweep faster once any reports (on paper) | One faulty validator could multiply all probes by 15 for good |
| One unreached peer counts although it is down | One isolated validator of 60 lowered the margin by 3 |
| Only silent peers that the surveys list count | Over failed links the surveys omit them. A restart of 7 of 22 raised the margin from 0 to 3 |
| Two validators without a report pass for one failed link | The first two of a returning group counted untested |

`crates/sim/tests/simulator/margin_sweep.rs` has further tests. On 22 processes, in one run each, the finder's ring lowered the margin to 0 within 8 s, where it stayed through restarts of 3, 7 and all 22.
Without cuts it was 7 about 2 s after all were ready again.

**Cost.** Up to 7 more handshakes at a start, and a returning validator counts up to two periods later. After links fail, the margin is too low for n/15 periods, as above, and a validator
made 5.1 handshakes for each block in place of 0.37 in the second row. Unreached peers that then crash lower it twice for 20 periods. `Fact` has a new encoding.

**Limits.** The bound is statistical. A group of g validators without links among each other causes only g²/n failed probes in each period, so it shows fully only after a sweep, also after its restart.
`margin_covers_cut_links_within_a_small_group_after_five_periods` is expected to fail: with 10 of 160 the margin is 53, and the rule gives 44.
No design with a constant number of probes for each validator can avoid that. Faulty gatherers that hide its unreached peers from a validator for 23 periods, or just after its start, make it take them for crashed.

**Open.** `gatherers_that_omit_a_group_with_cut_links_in_their_region_do_not_raise_the_margin` is expected to fail. Of 22 simulated validators, one region has seven faulty ones, which omit
`PartiallyConnectedVoter` from their results, and seven without links among each other. With three choices of the faulty ones, a correct validator showed a margin of 7 in place of 1 after 74 to 77 s.
With both groups spread over three regions, none of eight choices raised it in 120 s. No fix was tried.
