# No alert fired for a validator without its application

**Found by** an independent test, by a model.

**Symptom.** A validator refused every submission for minutes, and no rule fired.

**Cause.** No rule read the application's metrics.

**Fix.** The critical alert `TiercertApplicationNotReady` fires after a minute.

**Cost.** It also fires during a replay of over a minute.

**Test.** `deploy/prometheus-alerts.test.yml`.
