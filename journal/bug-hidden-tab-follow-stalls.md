# A stream in a hidden tab fell behind without bound

**Found by** an independent test, by a model.

**Symptom.** After an outage, `follow` delivered 8 blocks a minute in a Chromium tab that had been hidden for 5 minutes.

**Cause.** It yielded with a timer after each 8 events, and Chromium runs chained timers of such a tab once a minute.

**Fix.** It yields through a `MessageChannel`.

**Cost.** None known.

**Test.** "a replay waits for no timer, as in a hidden tab" in `epochs.test.ts`.
