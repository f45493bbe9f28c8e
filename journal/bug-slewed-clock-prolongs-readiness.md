# A slewed or suspended clock prolonged readiness

**Symptom.** P5 assumed a monotonic clock within 100 ppm. chrony slews `CLOCK_MONOTONIC` at up to 83,333 ppm, which stretches the 2.95 s of readiness to 3.22 s, and a suspend stops it.
With either effect injected into `clock_gettime`, the first exaggerated, a real validator accepted a submission 3 s after all its peers were killed.

| Option | Why not |
|---|---|
| Slack for the slew | The kernel allows 10%. That takes 300 ms from every validator's readiness, which slow disks already exhaust, and at intervals of 60 s more than all 2.5 s. It covers no suspend |
| `CLOCK_BOOTTIME` | It is slewed too |
| `CLOCK_MONOTONIC_RAW` | It stops during a suspend |
| The greater step of those two at each reading | It follows a fast slew, and gains from the jitter of every reading. The lower bound on the cluster's time would run ahead |

**Fix.** The protocol and the API's expiry of readiness read `CLOCK_MONOTONIC_RAW + CLOCK_BOOTTIME - CLOCK_MONOTONIC`. The slew cancels in the difference, which leaves the suspended time.

No daemon corrects the oscillator's error in that clock. With the old allowance of 100 ppm, a worse oscillator would be taken for a wrong wall clock after some minutes. The allowance is now
500 ppm, the most that the kernel's frequency correction accepts, and the reserve of readiness grows with a bound of over 50 s.

**Tests.** `a_slewed_clock_does_not_prolong_readiness`, `a_suspend_does_not_prolong_readiness` and `oscillator_error_of_500_ppm_is_no_clock_error`. Neither chrony nor a real suspend was run.

**Cost.** Two more clock readings for each input. The kernel's timers still follow the slewed clock, so during a slew they fire up to 8% of a sleep late.

**Limit.** A hypervisor that stops all clocks of a paused guest hides the pause from any program in it.
