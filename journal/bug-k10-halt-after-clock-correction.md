# The chain waits after t fast clocks are corrected (open)

**Found by** the project's own simulator, and shown on real processes by an independent test of the project's history, by a model.

**Symptom.** All clocks are one hour ahead for 4 s. After their correction no block becomes final for an hour, and the validators report `wrong_clock`.

**Cause.** Blocks with slots an hour ahead became final, and slots increase.

**Why no fix keeps the expiry rule.** Let S be the slot time of the last final block, and T the true time, more than 120 s before S.

1. A correct client's transaction expires at most 120 s after T, so before S.
2. The final blocks up to S are already a valid proof of `never_included` for it, which any client verifies offline. A wallet may have paid again on that proof.
   On real processes, `tiercert outcome` gives that answer during the wait for an expiry 60 s ahead.
3. So including it in any later block makes a verified answer false, whatever the slot of that block. That rules out slots that go back, and an expiry that
   follows another time than the slot.
4. So blocks after S could serve only clients that take their expiry from the chain's time and not from a clock.

Such blocks could be made safe: a voter would accept the slot right after a parent's that is ahead of its clock, once two intervals have passed on its monotonic
clock. No proposer could gain time with that, and the chain would be back at the true time after two hours. But they would be empty for every existing client, a
lifetime of 60 s would last 120 s, and it would end the promise that no block's slot is ahead of its voters' clocks.

**Why the first step cannot be refused.** Take any rule for the validators, and two runs without a faulty one:

| Run | Before time 0 | At time 0 | Later |
|---|---|---|---|
| A | All clocks are right | They jump ahead by X, over 120 s | They are corrected at D |
| B | All clocks are X behind, or all machines are suspended for X | They jump ahead by X, and are right | Nothing |

1. Until D, each validator reads the same wall and monotonic clocks in both runs, and so gets the same peer messages. The expiries of submissions differ, but anyone can
   submit any expiry, so both runs can have the same ones.
2. In B, a correct client's transaction fits only a slot within 125 s of its expiry. So the rule must finalize a slot near the new time, after some delay R, or never serve again.
3. If D exceeds R, it finalizes the same block in A. The argument above then rules out service until about 120 s before S.

So a rule can only choose R: it survives the errors that end within R, and adds R to each outage of kind B. Here R is 0. With R = 5 s the test would pass, and an error that lasts for
one NTP poll of 64 s would halt the chain as before. That was not built. Only a trusted source of time outside the validators tells the runs apart, so
the defence is a time daemon that refuses large steps.

**What was fixed.** The wait is cheap: `bug-view-spin-after-clock-step.md`. Finality resumes by itself at S.

**Test.** `wrong_clock::finality_resumes_after_all_clocks_were_one_hour_ahead`, expected to fail.
