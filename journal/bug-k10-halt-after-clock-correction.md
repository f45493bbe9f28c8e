# The chain waits after t fast clocks are corrected (open)

**Found by** the project's own simulator, and shown on real processes by an independent test of the project's history, by a model.

**Symptom.** All clocks are one hour ahead for 4 s. After their correction no block becomes final for an hour, and the validators report `wrong_clock`.

**Cause.** Blocks with slots an hour ahead became final, and slots increase.

**Why no fix keeps the expiry rule.** Let S be the slot time of the last final block, and T the true time, more than 120 s before S.

1. A correct client's transaction expires at most 120 s after T, so before S.
2. The final blocks up to S are already a valid proof of `never_included` for it, which any client verifies offline. A wallet may have paid again on that proof.
3. So including it in any later block makes a verified answer false, whatever the slot of that block. That rules out slots that go back, and an expiry that
   follows another time than the slot.
4. So blocks after S could serve only clients that take their expiry from the chain's time and not from a clock.

Such blocks could be made safe: a voter would accept the slot right after a parent's that is ahead of its clock, once two intervals have passed on its monotonic
clock. No proposer could gain time with that, and the chain would be back at the true time after two hours. But they would be empty for every existing client, a
lifetime of 60 s would last 120 s, and it would end the promise that no block's slot is ahead of its voters' clocks.

**Why the first step cannot be refused.** Voters could reject slots that outrun their monotonic clocks. But t clocks that jump forward by mistake give each
validator the same inputs as t slow clocks that are corrected, and after a restart the same as an outage of one hour. In those cases the chain must follow, or
it stays an hour behind and refuses every transaction as expiring too late. Only a source of time outside the validators tells them apart.

Ignoring a large jump for a fixed time was examined on paper. It covers only errors that are corrected within that time, and adds the same time to the outage whenever
more than f validators resume from a suspended machine, whose monotonic clock has stopped.

**What was fixed.** The wait is cheap: `bug-view-spin-after-clock-step.md`. Finality resumes by itself at S.

**Test.** `wrong_clock::finality_resumes_after_all_clocks_were_one_hour_ahead`, expected to fail.
