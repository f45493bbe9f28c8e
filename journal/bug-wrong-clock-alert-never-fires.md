# A clock 0.5 to 1.3 s behind raised no clock alert

Found by an independent test of the harness and monitoring, by a model. The validator was listed as down, and was `ready` always or now and then.

**Cause.** The rule read only `wrong_clock`, which begins later than the loss of the vote. That state compares the lag behind the latest block with 1 s, so it alternated with each block's latency.

**Fix.** The rule also fires below a clock error of -0.45 s. `wrong_clock` lasts until the estimated error is within 1 s.

**Tests.** A case in `deploy/prometheus-alerts.test.yml`, and `wrong_clock_lasts_until_the_clock_is_corrected` in `crates/sim/tests/simulator/margin.rs`.

**Cost.** A validator about 1.2 s behind refuses requests all the time, instead of part of it.
