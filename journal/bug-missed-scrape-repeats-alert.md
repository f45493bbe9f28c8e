# A failed scrape blamed a validator again ten minutes later

Found by an independent test of monitoring, by a model. `TiercertInvalidShareSender` and `TiercertInvalidInputSender` fired for the length of the gap, with unchanged counters.

**Cause.** A series counts as new if it was absent ten minutes ago, which also holds after a gap in the metrics.

**Fix.** That term is omitted if the scrape failed then, or the protocol thread did not reply to it.

**Rejected on paper.** Comparing with the last value of a longer window would miss a series that returns after a restart.

**Tests.** Two cases in `deploy/prometheus-alerts.test.yml`.

**Cost.** A counter that appears just after a gap of over ten minutes raises its alert only when it increases.
