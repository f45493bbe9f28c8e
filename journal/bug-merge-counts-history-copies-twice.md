# A copied history counted twice

**Found by** an independent test of the harness, by a model.

**Symptom.** A merge over all hosts' directories reported a broken P5 and 1.5 times the CPU, since host 0 holds a copy of each history.

**Cause.** Only equal paths were removed.

**Fix.** Of two histories with one header, of which one begins with all of the other, the longer is kept. Two with one id that differ
otherwise are refused.

**Test.** `copies_and_the_order_of_histories_do_not_change_the_summary`.

**Cost and alternatives.** Copies are read, so they count towards `--max-history-mib`.
