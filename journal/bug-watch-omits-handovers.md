# `watch --json` omitted the handovers on the first line of an epoch

**Found by** an independent test, by a model, on real processes. At level saved from an old height, `verify` refused such a line offline.

**Cause.** A line had the proofs only if their count had grown. A node serves its latest saved certificate, so the first line already needed them all.

**Fix.** A line has them whenever the epoch of its header or of its saved certificate differs from the previous line's.

**Test.** `watch_prints_the_handovers_for_each_epoch_below_a_later_saved_certificate`.
