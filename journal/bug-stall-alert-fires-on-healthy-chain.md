# A critical alert on a healthy chain

**Found by** an independent test of the operator's tools, by a model, with a real Prometheus at its default settings.

**Symptom.** After 100 s, `TiercertFinalityStalled` fired while the saved height rose by 2 a second.

**Cause.** The rule counted `changes` in a window of one minute. At the default scrape interval that window has one sample. The tests of the
rules used only 15 s.

**Fix.** `idelta` compares the last two samples, whatever their distance. A comparison with `offset 1m` was rejected: both sides can be
the same sample while a scrape is in flight. No other rule has a window below 5 minutes.

The opposite gap existed too. Validators can refuse every request while heights rise, and that raised only a warning after 5 minutes, or nothing if they were
ready now and then. The critical `TiercertNoService` fires when no scraped validator was ready for half of the last 3 minutes.

**Test.** The first three cases of `deploy/prometheus-alerts.test.yml`, at an interval of one minute. **Cost.** None.
