# A resumed sweep reported another machine's share cost

Found by an independent test of the harness, by a model. A sweep that began under QEMU and resumed natively reported 12.07 ms for shares of 0.83 ms, and said "yes".

**Cause.** `sweep.json` kept the measured cost beside the share width.

**Fix.** It keeps only the width, and each start measures the cost. The field of an earlier release is ignored.

**Test.** `an_interrupted_sweep_resumes_and_its_report_can_be_rebuilt`.

**Cost.** One calibration for each resumed sweep.
