# Short pauses of a region cut the chain's rate by 90%

**Found by** a tester, a model, on real processes. It was never released.

**Symptom.** Two of seven validators were paused for 1.5 s at a time, on unlimited links. The accepted rate fell from 6,000 transactions a second to 400.

**Cause.** The first version of the [slack for a slow region](default-slack.md) took any lag of two heights for a slow link. Partitions, delays and starved hosts had the same effect.

**Fix.** `sync/lag_reporter.rs` reports only a lag that grows while data keeps arriving, and while timers, syncs and round trips are short. The tester's script then had 5,938 of 6,000 accepted, and no refusal.

**Tests.** `paused_region_costs_no_rate`, and the other tests `*_costs_no_rate` in `slack.rs`.

That design is [reverted too](default-slack.md#undone-again), with these tests.
