# More than f lost logs halted the chain without an explanation

**Found by** an independent test of restores, by a model. With `active.log` deleted or damaged on 2 of 4 validators, finality never resumed. The
status said `recovering`, and the manual advised checking the peer port.

**Cause.** The first restart path needs t voting peers, and a lost log never takes the second. That is right: more than f validators have
forgotten their votes, so any of them may have completed a certificate that only a client holds.

**Fix.** The status shows `"vote_log": "lost"` or `"copy"`. During a halt such a validator logs every 30 s what it waits for and what ends the
wait, and the manual has the procedure and states the limit.

**Not fixed.** The halt itself, which is beyond the fault bound. A floor that the operators agree on would need a proof of its view, and so a new
kind of certificate that every validator must trust. Resuming without one could replace a final block.

**Tests.** `log_that_is_marked_restored_or_lost_never_resumes_and_says_so`. `more_than_f_lost_logs_do_not_halt_the_chain` is expected to fail.
