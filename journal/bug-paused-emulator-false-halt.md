# A paused emulator was reported as a halt

**Found by** an independent test of the harness, by a model.

**Symptom.** SIGSTOP of the harness for 14 s gave a violation, and no `BOTTLENECK`.

**Cause.** The emulator runs in the harness, and the check did not know of the pause. Few packets were late, so their p99 was normal.

**Fix.** A thread records each pause of 1 s or more. With packet emulation it is a possible outage, and marks the emulator as a bottleneck.
`network.changes` keep their times if the pause covers the end of the warm-up.

**Test.** `pause_of_the_harness_excuses_only_its_own_time_and_only_with_the_emulator`, `pause_of_the_harness_counts_against_the_latency`.

**Cost and alternatives.** One thread that wakes ten times a second. The main loop could not detect pauses, since it also waits for disks.
