# `followBlocks` kept requesting after its abort

**Found by** an independent test, by a model.

**Symptom.** While the endpoints were down, an aborted subscription retried its block five times a second, and the process did not exit.

**Cause.** The generator stopped waiting for the download, but did not cancel it.

**Fix.** Blocks and ranges take the signal.

**Cost.** None.

**Test.** "followBlocks sends no request after its signal has aborted" in `downloads.test.ts`.
