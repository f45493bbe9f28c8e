# A second `drain` confirmed a stop without a trial, even in a halt

**Found by** an independent test, by a model. A drained validator kept running, another one failed, and `drain` exited with 0 while the chain lacked that validator.

**Cause.** `Drain::start` did nothing in the phase `Drained`, whose result was a success at any age.

**Fix.** Each command runs a trial. A drained validator stays silent and keeps refusing clients during it, and resumes if it fails, which ends such a halt. It now pulls certificates while it is drained, because nobody sends them to an inactive region.

**Tests.** `repeated_drain_runs_a_new_trial_whose_failure_ends_a_halt`.

**Cost.** A repeated command takes 20 s in place of none. A drained validator of an inactive region sends one request in each pull interval.
