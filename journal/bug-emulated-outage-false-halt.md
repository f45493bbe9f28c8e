# A scheduled loss of all packets was reported as a halt

**Found by** an independent test of the harness, by a model.

**Symptom.** `loss_percent = 100` for 15 s gave a violation of availability.

**Cause.** Only `[[faults]]` and exits could excuse a halt.

**Fix.** A link with over 10% loss or over 1 s of extra delay counts as possibly cut. A halt is excused only while that leaves no quorum.

**Test.** `emulated_outage_excuses_a_halt_only_while_it_leaves_no_quorum`.

**Cost and alternatives.** Excusing every change would have hidden halts after a loss of capacity or a sudden delay, which the shipped
scenarios test. A low rate excuses nothing.
