# False reports add 198 ms to merges in one seed (open)

**Found by** the simulator: seed 94018783 at f4ba00e, the only failure among the first 30,000 from 94000000. It has ten validators in one region, `individual` mode, and three Byzantine ones, two of them twins.

**Cause.** Not traced. The seed fails identically without [the fix for substitute coordinators](bug-false-reports-displace-substitute.md), so that did not cause it.

**Fix.** None was tried.

**Test.** `false_reports_beside_twins_do_not_delay_merges` in `crates/sim/tests/simulator/seeds.rs` is expected to fail.
