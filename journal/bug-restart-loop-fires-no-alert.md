# A validator that restarted every 7 s raised no alert

Found by an independent test of the harness and monitoring, by a model.

**Cause.** Nearly every scrape found it running, and each good sample resets a rule's `for`.

**Fix.** `TiercertRestartLoop` fires if the new metric `process_start_time_seconds` changes four times in ten minutes. With scrapes every 15 s it fired after 84 s.

**Rejected on paper.** `resets` of a counter misses restarts between two scrapes whose second value is higher.

**Test.** A case in `deploy/prometheus-alerts.test.yml`.
