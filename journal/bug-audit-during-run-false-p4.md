# An audit of a live run left a false violation of P4

**Found by** an independent test of the harness fixes, by a model.

**Symptom.** `bench audit` failed on the running validators, but had recorded the disk of a killed one. That finding then outranked the
audit at the end of the run.

**Cause.** The audit took no lock, and histories are ordered by their creation.

**Fix.** It takes `bench.lock` of its directory, and of the one with the history, before it writes.

**Test.** `output_directory_has_one_writer_and_keeps_earlier_results`.

**Cost and alternatives.** Hosts that share an `--out` cannot be audited while one of them runs. The findings of a failed audit are kept,
since they may show a loss.
